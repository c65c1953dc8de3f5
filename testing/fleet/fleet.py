#!/usr/bin/env python3
"""Runs lazyjoin on separate machines, as docs/development/fleet.md describes. Run the same command on each, with its own --index."""

import argparse
import os
import shutil
import sys
from pathlib import Path

import breakdown
import dataset
import digest
from machine import Machine
from scenario import form_cluster, refuse_unsupported, run_scenario


def read_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", required=True, type=lambda text: text.split(","), help="the client, three coordinators, then the workers")
    add("--index", required=True, type=int, help="this machine's place among the hosts, from 0")
    add("--bin", required=True, type=Path, help="the folder that holds lazyjoin and testbed")
    add("--credentials", required=True, type=Path, help="a folder made by `lazyjoin keygen`")
    add("--work", required=True, type=Path, help="a folder for the input and this script's own files")
    add("--data", type=Path, help="the node's --data, which is wiped for each cluster [WORK/data]")
    add("--logs", type=Path, help="a folder for logs and figures [WORK/logs]")
    add("--port", type=int, default=7400, help="the node's port; the driver uses the next one")
    add("--device", help="the network device to shape and count, which needs root [none]")
    add("--mbit", type=float, default=100, help="a healthy worker's link rate")
    add("--memory", default="128MiB", help="a worker's --memory")
    add("--racks", type=int, help="the workers fill this many racks in their order, and name them [none]")
    add("--groups", type=int, help="no input file has both copies in one of so many groups of workers, and all victims are in the last [none]")
    commands = parser.add_subparsers(dest="command", required=True)

    prepare = commands.add_parser("prepare", help="generate the input, and work out the digest of its join")
    prepare.add_argument("--input-per-worker", default="500MB")
    prepare.add_argument("--keys", default="zipf")
    prepare.add_argument("--seed", type=int, default=1)
    scenario = commands.add_parser("scenario", help="run scenarios, each on a fresh cluster")
    scenario.add_argument("label", help="a name that has not been used before; it is also the seed for the victims")
    scenario.add_argument("scenarios", nargs="+", help="names of files in testing/scenarios")
    scenario.add_argument("--cold", action="store_true", help="leave workers 300 MB of page cache and a read-ahead of 128 KiB, which takes root")
    scenario.add_argument("--placement", default="lazy")
    commands.add_parser("form", help="leave a fresh cluster running, with the tables attached").add_argument("label")
    commands.add_parser("start", help="start this machine's node, unless it is running")
    commands.add_parser("stop", help="end this machine's processes, and lift its link's limit")
    commands.add_parser("ask", help="run a client's command").add_argument("arguments", nargs=argparse.REMAINDER)
    commands.add_parser("verify", help="export a table to this machine, and check it").add_argument("table")
    return parser.parse_args()


def verify(machine, table):
    """Exports a table to this machine, and returns whether it is the right result."""
    folder = machine.work / "export"
    shutil.rmtree(folder, ignore_errors=True)
    machine.run_client_or_exit("export", table, folder)
    found = digest.total(map(dataset.digester(machine).find, folder.glob("*.parquet")))
    problems = digest.compare(found, dataset.description(machine)["expected"])
    print(f"{table} is WRONG: {problems[0]}" if problems else f"{table} is exact: {found[0]} rows")
    return not problems


def main():
    options = read_options()
    machine = Machine(options)
    if options.command in ("prepare", "scenario", "form"):
        machine.open_board()
    if options.command in ("prepare", "stop"):
        machine.kill("node")
        machine.unshape()
    match options.command:
        case "prepare":
            dataset.prepare(machine, options)
        case "scenario":
            for scenario in options.scenarios:
                refuse_unsupported(machine, scenario)
            runs = [(scenario, f"{options.label}-{number}-{scenario}") for number, scenario in enumerate(options.scenarios)]
            are_right = all([run_scenario(machine, scenario, run, options.placement) for scenario, run in runs])
            if machine.is_client and are_right:
                print(breakdown.table([machine.logs / run for _, run in runs]))
            return are_right
        case "form":
            form_cluster(machine, options.label)
        case "start":
            machine.start_node()
        case "stop":
            machine.kill("board")
            shutil.rmtree(machine.board.folder)
        case "ask":
            command = machine.command(*options.arguments)
            os.execv(command[0], command)
        case "verify":
            return verify(machine, options.table)
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
