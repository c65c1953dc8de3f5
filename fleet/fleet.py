#!/usr/bin/env python3
"""Runs lazyjoin on separate machines, as docs/fleet.md describes. Give every machine the same command, but for --index."""

import argparse
import os
import shutil
import sys
from pathlib import Path

import digest
import stock
from machine import Machine
from night import NIGHTS, form_cluster, run_night


def read_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", required=True, type=lambda text: text.split(","), help="the client, three coordinators, then the workers")
    add("--index", required=True, type=int, help="this machine's place among the hosts, from 0")
    add("--bin", required=True, type=Path, help="the folder that holds lazyjoin and testbed")
    add("--credentials", required=True, type=Path, help="a folder made by `lazyjoin keygen`")
    add("--work", required=True, type=Path, help="a folder for the input and the driver's own files")
    add("--data", type=Path, help="the node's --data, which is wiped for each cluster [WORK/data]")
    add("--logs", type=Path, help="a folder for logs and figures [WORK/logs]")
    add("--port", type=int, default=7400, help="the node's port; the driver uses the next one")
    add("--device", help="the network device to shape and count, which takes root [none]")
    add("--mbit", type=float, default=100, help="a healthy worker's link rate")
    add("--memory", default="128MiB", help="a worker's --memory")
    commands = parser.add_subparsers(dest="command", required=True)

    prepare = commands.add_parser("prepare", help="generate the input, and work out the digest of its join")
    prepare.add_argument("--input-per-worker", default="500MB")
    prepare.add_argument("--keys", default="zipf")
    prepare.add_argument("--seed", type=int, default=1)
    night = commands.add_parser("night", help="run nights, each on a fresh cluster")
    night.add_argument("label", help="a name not used before, which also seeds the choice of victims")
    night.add_argument("nights", nargs="+", choices=NIGHTS)
    night.add_argument("--placement", default="lazy")
    commands.add_parser("form", help="leave a fresh cluster running, with the tables attached").add_argument("label")
    commands.add_parser("start", help="start this machine's node, unless it is running")
    commands.add_parser("stop", help="end this machine's processes, and lift its link's limit")
    commands.add_parser("ask", help="run a client's command").add_argument("arguments", nargs=argparse.REMAINDER)
    commands.add_parser("verify", help="export a table to this machine, and check it").add_argument("table")
    options = parser.parse_args()
    if options.command == "night" and not options.device and set(options.nights) - {"calm", "crash"}:
        parser.error("slowing a link takes --device")
    return options


def verify(machine, table):
    folder = machine.work / "export"
    shutil.rmtree(folder, ignore_errors=True)
    machine.demand("export", table, folder)
    found = digest.total(map(stock.digester(machine).find, folder.glob("*.parquet")))
    problems = digest.compare(found, stock.facts(machine)["expected"])
    print(f"{table} is WRONG: {problems[0]}" if problems else f"{table} is exact: {found[0]} rows")
    return not problems


def main():
    options = read_options()
    machine = Machine(options)
    if options.command in ("prepare", "night", "form"):
        machine.open_board()
    if options.command in ("prepare", "stop"):
        machine.kill("node")
        machine.unshape()
    match options.command:
        case "prepare":
            stock.prepare(machine, options)
        case "night":
            runs = [(night, f"{options.label}-{number}-{night}") for number, night in enumerate(options.nights)]
            return all([run_night(machine, night, run, options.placement) for night, run in runs])
        case "form":
            if machine.is_worker and options.device:
                machine.shape(options.mbit, options.mbit)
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
