"""Records a cluster under load and faults, and checks the record. Start it through `run`."""

import argparse
import fnmatch
import itertools
import os
import random
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from importlib import import_module
from pathlib import Path

from clients import TABLES, Client, Workload
from cluster import Cluster, Recorder, shell
from data import LAKE_TABLES, STORE_TABLES
from nemesis import NEED_MANY_WORKERS, NEED_RACKS, NEED_S3, ROUNDS, Nemesis, wait_until
from store import Store

for module_with_rounds in ["bad_disks", "disk_rounds", "edits", "mechanisms", "mixtures", "placements", "races", "restores", "rollbacks", "served", "shortages", "steps"]:
    import_module(module_with_rounds)

IDLE_BYTES_AT_MOST = 16 << 10
JOBS_REMEMBERED = 9_000  # The promise is for the last 10,000.


def draw_settings(args):
    seed, small, rng = args.seed, args.small or args.short or args.crowd, random.Random(f"settings {args.seed}")
    workers = range(rng.choice([40] if args.crowd else [5] if args.short else [3, 4, 5] if small else [8, 10]))
    machines = {f"w{number}": f"machine{number if args.crowd else number % 8}" for number in workers}
    return {
        "seed": seed,
        "s3": args.s3,
        "short": args.short,
        "served": args.served,
        "coordinators": [f"c{number}" for number in range(3 if seed % 3 else 5)],
        "spare": "c9",
        "ephemeral": ["e0", "e1", "e2"],
        "no_racks": args.no_racks,
        "racks": machines if args.no_racks else {f"w{number}": f"rack{number % 4}" for number in workers},
        "machines": machines,
        "clients": [f"client{number}" for number in range(3 if small else 6)],
        "keys": rng.choice([["parcel"], ["label"], ["parcel", "zone"]]),
        "scale": rng.choice([0.5] if args.short else [0.1, 0.5] if small else [0.5, 2, 5]),
        "worker_mbit": rng.choice([4] if args.crowd else [16] if args.short else [10, 40]),
        "memory_mib": rng.choice([64, 128] if args.served else [16, 32] if args.short else [16, 32, 128]),
        "scratch_mib": rng.choice([32, 256]),
        "patience": 60 if args.short or args.crowd else 20,
        "settle_seconds": 120 if args.short or args.crowd else 60,
        "hang_seconds": 240,
    }


def give_up(failure):
    traceback.print_exception(failure.exc_value)
    print(getattr(failure.exc_value, "stderr", ""), file=sys.stderr)
    os._exit(2)


def require_fields(operator):
    """The checks rely on more than the documented interface has. A field that has been renamed must give no verdict, and not a violation."""
    wait_until(lambda: operator.ask(["status"])[0] == 0, 60)
    operator.write("load", "depots0", job="first")
    status, (table,), job = operator.ask(["status"])[1], operator.ask(["tables"])[1]["tables"], operator.ask(["job", "first"], job="first")[1]
    words, meaning = operator.plan("load", "depots0")
    found = {
        "`jobs` and `coordinators[].voting` in `status`": "jobs" in status and "voting" in status.get("coordinators", [{}])[0],
        "`name`, `rows`, `files_short` and `files_unavailable` in `tables`": {"name", "rows", "files_short", "files_unavailable"} <= set(table),
        "`state` and `rows` in `job`": job.get("state") == "committed" and "rows" in job,
        "the `error_kind` `no_such_job`": operator.ask(["job", "none"], job="none")[1].get("error_kind") == "no_such_job",
        "the `error_kind` `no_such_table`": operator.export("depots1")[1].get("error_kind") == "no_such_table",
        "the `error_kind` `table_exists`": operator.ask([*words, "--job-id", "second"], job="second", **meaning)[1].get("error_kind") == "table_exists",
        "`cat --events`": operator.ask(["cat", "depots0", *operator.patience], operator.look_at_stream, table="depots0")[1],
    }
    if missing := [name for name, is_there in found.items() if not is_there]:
        operator.record.add("unsuited", missing=missing)
        sys.exit(2)


def look_at_store(operator):
    """What is left in S3 once every job has ended, and whether the workers' secrets got out."""
    cluster, lake = operator.cluster, operator.load.lake
    published = {table: lake.published(table) for table in LAKE_TABLES}
    leftovers = lambda: {key: written for table in LAKE_TABLES for key, written in lake.leftovers(table, published[table]).items()}
    wait_until(lambda: not leftovers(), 60)
    files = [*cluster.logs.iterdir(), Path(cluster.record.file.name), *(path for node in cluster.nodes for path in cluster.files(node))]
    return {"leftovers": leftovers(), "leaks": cluster.store.leaks(files)}


def deal(args, rng):
    """The rounds to play."""
    unsuited = sum(args.skip, []) + NEED_MANY_WORKERS * args.small + NEED_RACKS * args.no_racks + NEED_S3 * (not args.s3) + ["served_tables"] * (not args.served)
    rounds = [name for name in sum(args.only, []) if name not in unsuited]
    deadline, counts = time.monotonic() + 60 * args.minutes, [max(ROUNDS[name][1], 1) for name in rounds]
    decks = (name for _ in itertools.count() for name in rng.sample(rounds, counts=counts, k=sum(counts)))
    return rounds if args.short else itertools.takewhile(lambda _: time.monotonic() < deadline, decks)


def rounds_like(pattern):
    if not (names := fnmatch.filter(ROUNDS, pattern)):
        raise argparse.ArgumentTypeError(f"no round is named like `{pattern}`")
    return names


def garbage(cluster):
    """The stored files, and all files of a worker whose disk has not shrunk to its own small ones."""
    def is_large(worker):
        with suppress(OSError):
            return sum(path.stat().st_size for path in cluster.files(worker)) > IDLE_BYTES_AT_MOST
        return True

    return [str(path) for worker in cluster.workers for path in (cluster.files if is_large(worker) else cluster.stored)(worker)]


def panics(cluster):
    return [f"{log.name}: {panic}" for log in cluster.logs.iterdir() for panic in re.findall(r"panicked at.*\n.*", log.read_text(errors="replace"))]


def record(args, out):
    threading.excepthook, s3 = give_up, args.s3
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    shell("mount", "-t", "tmpfs", "-o", "size=4g", "audit", out / "work")
    os.chdir(out / "work")
    binary = Path(shutil.copy(args.binary, "lazyjoin")).resolve()  # So that a build in the meantime changes nothing.
    history, settings = Recorder(out / "history.jsonl"), draw_settings(args)
    history.add("begin", settings=settings, clock=time.time())
    cluster = Cluster(binary, settings, history, out / "logs")
    cluster.store = Store(cluster) if s3 else None
    workload = Workload(cluster)
    nemesis = Nemesis(workload)
    operator = nemesis.operator
    cluster.start(*cluster.nodes)
    threading.Thread(target=cluster.supervise, daemon=True).start()
    nemesis.found()
    nemesis.settle()
    require_fields(operator)
    own_tables = [*(STORE_TABLES if s3 else []), *TABLES]
    operator.make([*own_tables, *LAKE_TABLES])

    steps = itertools.cycle([Client.watch, Client.work, Client.work])
    clients = [threading.Thread(target=Client(name, workload).run, args=[step], daemon=True) for name, step in zip(cluster.clients, steps)]
    for client in clients:
        client.start()
    fit = all(map(nemesis.play, deal(args, nemesis.rng)))
    workload.ending.set()
    for client in clients:
        client.join()

    if fit:
        wait_until(lambda: not operator.ask(["status"])[1].get("jobs"), 120)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda job: operator.repeat_if_unknown(job, overdue=True), {meaning["job"] for _, meaning in workload.jobs if meaning["table"] in LAKE_TABLES}))
            list(pool.map(lambda job: operator.ask(["job", job], job=job, last=True), set(workload.job_ids[-JOBS_REMEMBERED:])))
        nemesis.read_everything()
        nemesis.lose_coordinators_at_rest()
        nemesis.read_everything()
        for table in own_tables:
            operator.ask(["drop", table], table=table)
        for table in nemesis.listed().values():
            if "." in table["name"]:  # `recover` restored an older version under this name, and its operator was struck before it could drop that.
                operator.ask(["drop", table["name"]])
        wait_until(lambda: not garbage(cluster), 120)
    for table in LAKE_TABLES:
        workload.lake.look(table, last=True)
    left = garbage(cluster) if fit else []
    in_store = look_at_store(operator) if s3 and fit else {}
    nemesis.stop_the_spare()
    cluster.stop(cluster.nodes)
    history.add("end", garbage=left, panics=panics(cluster), changed_inputs=workload.changed_inputs(), **in_store)


def main():
    cli = argparse.ArgumentParser(prog="run", epilog="It exits with 0 if all holds, 1 on a violation, and 2 if there is no verdict.")
    cli.add_argument("binary", nargs="?", type=lambda path: Path(path).resolve())
    cli.add_argument("--seed", type=int, default=1)
    cli.add_argument("--minutes", type=float, default=10)
    cli.add_argument("--out", metavar="DIR", help="a new folder for history.jsonl and the nodes' logs [default: a new one in $TMPDIR]")
    cli.add_argument("--only", nargs="+", type=rounds_like, default=[[name for name, (_, weight) in ROUNDS.items() if weight]], metavar="ROUND", help=f"play only these, in which * stands for any text, of: {', '.join(ROUNDS)}")
    cli.add_argument("--skip", nargs="+", type=rounds_like, default=[], metavar="ROUND")
    cli.add_argument("--small", action="store_true", help="three to five workers, three clients and small tables, without the rounds that need more")
    cli.add_argument("--crowd", action="store_true", help="40 workers on slow links, for the round temporary_replicas")
    cli.add_argument("--short", action="store_true", help="play each round once and in order, on five workers with a stall timeout of 60 s, and never wait that out")
    cli.add_argument("--no-racks", action="store_true", help="the workers name no racks, so copies go to two machines")
    cli.add_argument("--s3", action="store_true", help="the Delta and Iceberg results and half of the inputs lie in S3, which has faults and rounds of its own")
    cli.add_argument("--served", action="store_true", help="the workers serve their tables over S3, for the round served_tables")
    cli.add_argument("--check", metavar="HISTORY", help="check this record, and run nothing")
    cli.add_argument("--all", action="store_true", help="show every violation, and not only the first of each kind")
    cli.add_argument("--self-test", action="store_true", help="show that each check can fail")
    cli.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = cli.parse_args()
    out = Path(args.out or f"{tempfile.gettempdir()}/lazyjoin-audit-{args.seed}-{time.strftime('%Y%m%d-%H%M%S')}").resolve()
    if args.inside:
        return record(args, out)
    if args.self_test:
        from selftest import self_test
        return self_test()
    if not args.check:
        if not args.binary or not args.binary.is_file():
            cli.error("name a binary, or give --check or --self-test")
        print(f"Recording in {out}", flush=True)
        for folder in "logs", "work":
            (out / folder).mkdir(parents=True)
        namespaces = "setpriv --pdeathsig KILL unshare --map-root-user --mount --net --pid --mount-proc --kill-child".split()
        subprocess.run([*namespaces, sys.executable, __file__, *sys.argv[1:], "--out", out, "--inside"])
        (out / "work").rmdir()
    from check import report
    return report(args.check or out / "history.jsonl", args.all)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    print("NO VERDICT: the audit itself failed.")
    sys.exit(2)
