"""Runs one scenario: a join on a fresh cluster, whose result is then checked on the workers that store it.

Every machine runs this at once, and they keep in step through what they post on their boards:

    every machine    the client      then
    wiped        ->  all-wiped       the nodes start, and the client attaches the tables
    ready        ->  timing          the join starts, and each victim inflicts its own faults
                     end, version    the workers watch their stores while files move
                     settled         the coordinators are killed
    stopped                          the workers digest their segments
    report       ->  checked         the client compares the digests, and prints the figures
"""

import json
import math
import os
import random
import subprocess
import time
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import nullcontext

import dataset
import digest
import events
import figures
from cold import cold
from machine import Machine, processor_speed

SAMPLE_SECONDS = 1.0
# The join starts this long after its start time is posted, so that every machine has read it.
NOTICE_SECONDS = 2.0
# The segments of tasks that another attempt beat are deleted just after the commit. Until then they look like doubled rows.
# Rebalancing has begun by then too.
SETTLE_SECONDS = 10.0
REBALANCING_SECONDS_MAX = 300
WATCH_SECONDS = 0.1
UP_SECONDS_MAX = 120

# The faults that a machine can inflict on itself.
SUPPORTED_FAULTS = {"slow", "slow-cpu", "crash", "pause", "kill-leader"}
SUPPORTED_SETUP = ("disk", "racks", "copies_across_machines")


def draw_plan(machine, scenario, run, duration=1):
    """Asks the testbed for the scenario's plan. Every machine draws the same one, since the run's name is the seed."""
    command = [machine.options.bin / "testbed", "plan", scenario, f"--workers={len(machine.workers)}"]
    if groups := machine.options.groups:
        command += [f"--spared={len(machine.workers) - len(machine.workers) // groups}"]
    return json.loads(subprocess.check_output([*command, f"--seed={zlib.crc32(run.encode())}", f"--duration={duration}"]))


def refuse_unsupported(machine, scenario):
    """Exits unless these machines can run the scenario as it is defined. Limiting their disks and their racks' uplinks is left to the operator."""
    plan, calm = (draw_plan(machine, name, "") for name in (scenario, "calm"))
    kinds = {harm if isinstance(harm, str) else next(iter(harm)) for harm in (fault["harm"] for fault in plan["faults"])}
    if kinds - SUPPORTED_FAULTS or plan["setup"] | {name: calm["setup"][name] for name in SUPPORTED_SETUP} != calm["setup"]:
        raise SystemExit(f"{scenario} runs only on the testbed")
    if (racks := plan["setup"]["racks"]) and racks["count"] != machine.options.racks:
        raise SystemExit(f"{scenario} takes --racks {racks['count']}")
    if "slow" in kinds and not machine.options.device:
        raise SystemExit(f"{scenario} slows a link, which takes --device")


def form_cluster(machine, run):
    """Every machine calls this. It returns on the client when the tables are attached."""
    machine.set_health()
    machine.wipe_node()
    os.sync()
    machine.board.post(f"{run}/wiped", True)
    # No node may start until all are wiped, or it could meet a node of the previous cluster and join that cluster.
    if machine.is_client:
        machine.board.post(f"{run}/all-wiped", machine.board.gather(machine.options.hosts, f"{run}/wiped"))
    machine.board.read(machine.client, f"{run}/all-wiped")
    machine.start_node(run)
    if machine.is_client:
        machine.run_client_or_exit("init")
        deadline = time.monotonic() + UP_SECONDS_MAX
        while sum(worker["state"] == "up" for worker in machine.run_client_or_exit("status")["workers"]) < len(machine.workers):
            if time.monotonic() > deadline:
                raise SystemExit("not every worker came up")
            time.sleep(0.5)
        for table in dataset.TABLES:
            machine.run_client_or_exit("attach", table, table)


def run_scenario(machine, scenario, run, placement):
    """Every machine calls this. Returns whether, as far as this machine knows, the result was right."""
    form_cluster(machine, run)
    if machine.is_client:
        return run_as_client(machine, scenario, run, placement)
    machine.board.post(f"{run}/report", run_as_node(machine, scenario, run))
    # The next command may take this machine's board away.
    machine.board.read(machine.client, f"{run}/checked")
    return True


def run_as_client(machine, scenario, run, placement):
    """Runs and times the join, collects every node's report, and returns whether the result was right."""
    board, plan = machine.board, draw_plan(machine, scenario, run)
    calm_seconds = figures.last_seconds(machine, plan["baseline"])
    if not calm_seconds and any(step["at"] for step in plan["steps"]):
        raise SystemExit(f"{scenario} is timed by {plan['baseline']}, so run that first")
    board.gather(machine.options.hosts[1:], f"{run}/ready")
    leader = machine.run_client_or_exit("status")["leader"]
    start = time.time() + NOTICE_SECONDS
    board.post(f"{run}/timing", {"start": start, "calm_seconds": calm_seconds or 0, "leader": leader})
    time.sleep(max(0, start - time.time()))
    options = ["--placement", placement] + (["--copies-across", "machines"] if plan["setup"]["copies_across_machines"] else [])
    summary = machine.run_client("join", *dataset.TABLES, "--on", dataset.KEY, "--into", "result", *options, log=run)
    seconds = time.time() - start
    board.post(f"{run}/end", True)
    versions = {table["name"]: table["version"] for table in machine.run_client_or_exit("tables")["tables"]}
    board.post(f"{run}/version", versions.get("result"))
    time.sleep(SETTLE_SECONDS)
    deadline = time.monotonic() + REBALANCING_SECONDS_MAX
    while machine.run_client_or_exit("status")["balance"]["state"] == "rebalancing" and time.monotonic() < deadline:
        time.sleep(1)
    board.post(f"{run}/settled", True)
    reports = dict(zip(machine.options.hosts[1:], board.gather(machine.options.hosts[1:], f"{run}/report")))
    outcome = {"run": run, "scenario": scenario, "placement": placement, "seconds": seconds, "calm_seconds": calm_seconds}
    outcome["victims"] = [machine.workers[victim] for fault in plan["faults"] for victim in fault["victims"]]
    outcome["at_seconds"] = min((step["at"] for step in plan["steps"]), default=0) * (calm_seconds or 0)
    outcome["links"] = draw_plan(machine, scenario, run, seconds / (calm_seconds or seconds))["capacity"]
    is_right = figures.record(machine, outcome, summary, reports)
    board.post(f"{run}/checked", True)
    return is_right


def run_as_node(machine, scenario, run):
    """Follows the plan and samples this machine's counters until the join ends. Returns its report for the client."""
    board = machine.board
    plan = draw_plan(machine, scenario, run)
    time_of = lambda step: timing["start"] + step["at"] * timing["calm_seconds"]
    samples, speed = [], processor_speed()
    is_cold = machine.options.cold and machine.is_worker
    # The memory is given back before the result is checked, since DuckDB needs it.
    with cold([machine.work, machine.data.parent], machine.options.memory) if is_cold else nullcontext(), ThreadPoolExecutor(1) as pool:
        board.post(f"{run}/ready", True)
        timing = board.read(machine.client, f"{run}/timing")
        steps = own_steps(machine, plan, timing["leader"])
        end = pool.submit(board.read, machine.client, f"{run}/end")
        while not end.done():
            due = timing["start"] + len(samples) * SAMPLE_SECONDS
            while steps and time_of(steps[0]) <= due and not wait([end], max(0, time_of(steps[0]) - time.time())).done:
                machine.set_health(**steps.pop(0)["health"])
            wait([end], max(0, due - time.time()))
            samples.append({"second": len(samples), "seconds": time.time() - timing["start"], **machine.counters()})
    machine.set_health()
    report = {"samples": samples, "peak_memory_bytes": machine.peak_memory_bytes(), "cores": os.cpu_count(), "speed": speed, "segments": {}}
    version = board.read(machine.client, f"{run}/version")
    with ThreadPoolExecutor(1) as pool:
        spans = pool.submit(watch_store, machine, version, run) if machine.is_worker and version else None
        # The log is read now, so that the figures leave out the moves.
        report["worker"] = events.convert(machine.logs / f"{run}.log", timing["start"], machine.work / "events.parquet")
        board.post_file(f"{run}/events", machine.work / "events.parquet")
    if not machine.is_worker:
        board.read(machine.client, f"{run}/settled")
        machine.kill("node")
        board.post(f"{run}/stopped", True)
    elif spans:
        report |= {"spans": spans.result()} | check_store(machine, version, run)
    return report


def own_steps(machine, plan, leader):
    """The moments at which this machine's health changes, each with the new health."""
    if machine.is_worker:
        return [{"at": step["at"], "health": step["health"][machine.workers.index(machine.host)]} for step in plan["steps"]]
    kills = [fault for fault in plan["faults"] if fault["harm"] == "kill-leader" and leader == f"{machine.host}:{machine.options.port}"]
    return [{"at": kill["from_seconds"], "health": {"is_lost": True}} for kill in kills]


def watch_store(machine: Machine, version: str, run: str) -> dict[str, list[list[float]]]:
    """The spans of time in which this worker may have had each segment, until the coordinators stop.

    A copy that a move loses is soon repaired, so the last look alone would not show it.
    """
    spans, before, looked = defaultdict(list), set[str](), 0.0
    with ThreadPoolExecutor(1) as pool:
        stopped = pool.submit(machine.board.gather, machine.coordinators, f"{run}/stopped")
        while True:
            is_last, began = stopped.done(), time.time()
            found = {path.name for path in (machine.data / "store" / version).glob("*.parquet")}
            for name in found - before:
                spans[name].append([looked, math.inf])
            for name in before - found:
                spans[name][-1][1] = time.time()
            if is_last:
                stopped.result()
                return spans
            before, looked = found, began
            time.sleep(WATCH_SECONDS)


def check_store(machine, version, run):
    """Digests each segment of the result that this worker stores, and estimates the size of the reference result from them.

    Machines list their stores at different moments, so no leader may be running. A file that it moved could be missed
    at both ends, and one that it repaired would hide a lack. The worker may still be deleting a third copy, so it is killed too.
    """
    machine.kill("node")
    paths, digester = sorted((machine.data / "store" / version).glob("*.parquet")), dataset.digester(machine)
    if not paths:
        return {}
    try:
        segments = {path.name: digester.find(path) for path in paths}
    except digest.BadFile as error:
        return {"problem": f"{machine.host}: {error}"}
    random.Random(run).shuffle(paths)
    bytes_per_row = digester.reference_bytes_per_row(paths, machine.work / "reference.parquet")
    return {"segments": segments, "reference_bytes_per_row": bytes_per_row}
