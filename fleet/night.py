"""One join on a fresh cluster, with its links shaped, its fault landed, and its result checked where it lies."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor, wait

import digest
import figures
import stock

SLOW_SHARE, SLOW_RATE = 0.05, 0.1
SAMPLE_SECONDS = 1.0
# Long enough for every machine to hear when the join will start.
NOTICE_SECONDS = 2.0
# Segments that lost a race are deleted just after the commit, and would look like doubled rows until then.
SETTLE_SECONDS = 5.0
UP_SECONDS_MAX = 120

# The factors on a victim's inbound and outbound rate, and the part of the calm run in which they begin.
NIGHTS = {
    "calm": None,
    "slow-in": ((SLOW_RATE, 1), (0, 0)),
    "slow-out": ((1, SLOW_RATE), (0, 0)),
    "slow-both": ((SLOW_RATE, SLOW_RATE), (0, 0)),
    "late": ((SLOW_RATE, SLOW_RATE), (0.2, 0.9)),
    "crash": ((0, 0), (0.1, 0.9)),
}


def form_cluster(machine, run):
    """Every machine calls this. It returns on the client when the tables are attached."""
    machine.wipe_node()
    os.sync()
    machine.board.post(f"{run}/wiped", True)
    # A node that met one of the last cluster would join that cluster.
    if machine.is_client:
        machine.board.post(f"{run}/all-wiped", machine.board.gather(machine.options.hosts, f"{run}/wiped"))
    machine.board.read(machine.client, f"{run}/all-wiped")
    machine.start_node(run)
    if machine.is_client:
        machine.demand("init")
        deadline = time.monotonic() + UP_SECONDS_MAX
        while sum(worker["state"] == "up" for worker in machine.demand("status")["workers"]) < len(machine.workers):
            if time.monotonic() > deadline:
                raise SystemExit("not every worker came up")
            time.sleep(0.5)
        for table in stock.TABLES:
            machine.demand("attach", table, table)


def run_night(machine, night, run, placement):
    """Every machine calls this. Returns whether, as far as this machine knows, the result was right."""
    if machine.is_worker and machine.options.device:
        machine.shape(machine.options.mbit, machine.options.mbit)
    form_cluster(machine, run)
    if machine.is_client:
        return lead(machine, night, run, placement)
    machine.board.post(f"{run}/report", take_part(machine, run))
    # Wiping a node while another still looks at its store would set off repairs there.
    machine.board.read(machine.client, f"{run}/judged")
    return True


def lead(machine, night, run, placement):
    board, calm_seconds = machine.board, figures.calm_seconds(machine)
    plan = {"start": time.time() + NOTICE_SECONDS, "victims": [], "factors": [1, 1], "at_seconds": 0}
    if NIGHTS[night]:
        dice, (factors, span) = random.Random(run), NIGHTS[night]
        if span[1] and not calm_seconds:
            raise SystemExit(f"{night} is timed by a calm night, so run one first")
        count = 1 if night == "crash" else max(1, round(SLOW_SHARE * len(machine.workers)))
        plan.update(victims=dice.sample(machine.workers, count), factors=factors, at_seconds=dice.uniform(*span) * (calm_seconds or 0))
    board.post(f"{run}/plan", plan)
    time.sleep(max(0, plan["start"] - time.time()))
    summary = machine.ask("join", *stock.TABLES, "--on", stock.KEY, "--into", "result", "--placement", placement, log=run)
    seconds = time.time() - plan["start"]
    board.post(f"{run}/end", True)
    versions = {table["name"]: table["version"] for table in machine.demand("tables")["tables"]}
    board.post(f"{run}/version", versions.get("result"))
    reports = dict(zip(machine.options.hosts[1:], board.gather(machine.options.hosts[1:], f"{run}/report")))
    board.post(f"{run}/judged", True)
    outcome = {"run": run, "night": night, "placement": placement, "seconds": seconds, **plan}
    return figures.record(machine, outcome, summary, reports)


def take_part(machine, run):
    board = machine.board
    plan = board.read(machine.client, f"{run}/plan")
    strike_at = plan["start"] + plan["at_seconds"] if machine.host in plan["victims"] else None
    samples, peak_bytes = [], 0
    with ThreadPoolExecutor(1) as pool:
        end = pool.submit(board.read, machine.client, f"{run}/end")
        while not end.done():
            due = plan["start"] + len(samples) * SAMPLE_SECONDS
            if strike_at and strike_at <= due:
                wait([end], max(0, strike_at - time.time()))
                if not end.done():
                    strike(machine, plan["factors"])
                strike_at = None
            wait([end], max(0, due - time.time()))
            samples.append(machine.counters())
            peak_bytes = max(peak_bytes, machine.peak_memory_bytes())
    if machine.host in plan["victims"] and machine.options.device:
        machine.shape(machine.options.mbit, machine.options.mbit)
    report = {"samples": samples, "peak_memory_bytes": peak_bytes, "cores": os.cpu_count(), "segments": {}}
    version = board.read(machine.client, f"{run}/version")
    if machine.is_worker and version:
        time.sleep(SETTLE_SECONDS)
        report |= check_store(machine, version, run)
    return report


def check_store(machine, version, run):
    paths, digester = sorted((machine.data / "store" / version).glob("*.parquet")), stock.digester(machine)
    if not paths:
        return {}
    try:
        segments = {path.name: digester.find(path) for path in paths}
    except digest.BadFile as error:
        return {"problem": f"{machine.host}: {error}"}
    random.Random(run).shuffle(paths)
    bytes_per_row = digester.reference_bytes_per_row(paths, machine.work / "reference.parquet")
    return {"segments": segments, "reference_bytes_per_row": bytes_per_row}


def strike(machine, factors):
    if any(factors):
        machine.shape(*(machine.options.mbit * factor for factor in factors))
    else:
        machine.wipe_node()
