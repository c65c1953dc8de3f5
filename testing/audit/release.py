"""The record for a release: three clusters at a time, on fresh seeds, and one summary of what they judged."""

import argparse
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tallies

RUN = Path(__file__).with_name("run")
CHANGES = "edits refreshes replication restored_inputs rebalancing rot_before_commits"
# Each lane is one cluster after another. A short run plays each of its rounds once, and the others share the time that is left.
LANES = [
    [
        f"--short --only deaths_in_each_step packed_copies slow_and_rotting_disks {CHANGES}"
        " replication rebalancing replication",
        "",
        "--small",
    ],
    [
        # One such round can take a quarter of an hour.
        "--small --s3 --only rival_clients --minutes=0.1",
        "--small --s3 --only edits refreshes queries at_the_stores_commit",
        "--small --s3 --skip rival_clients",
    ],
    [
        "--small --served --only served_tables changes_on_bad_disks",
        f"--no-racks --only deaths_in_each_step deaths_at_a_commit errands {CHANGES}",
        "--small --only *:worker *:leader *:everyone lost_coordinators old_coordinators in_doubt",
    ],
]
# A record that lacks one of these gives no verdict.
NEEDED = {
    "Faults": ["slow disk", "flipped bits", "silent rot", "power loss", "wipe"],
    "Requests": ["sql MERGE", "sql --append", "join --refresh", "attach --replicate"],
    "Checks": [
        f"reads of refreshed tables against DuckDB by {tool}"
        for tool in ["DuckDB", "Polars", "deltalake", "cat --lease"]
    ],
    "Reached": [
        f"a death in {job}, at its {step}"
        for job in ["a refresh", "an append", "a MERGE"]
        for step in ["start", "first stage", "links", "manifest", "end"]
    ],
    "Checks by promise": ["P187", "P188", "P191", "P192", "P193", "P194", "P196"],
}


def play(lane: list[str], seeds: list[int], out: Path, deadline: float) -> list[int]:
    """Returns the exit code of each run."""
    codes = []
    for at, (flags, seed) in enumerate(zip(lane, seeds, strict=True)):
        minutes = max((deadline - time.monotonic()) / 60 / (len(lane) - at), 1)
        words = [f"--seed={seed}", f"--minutes={minutes:.1f}", *flags.split()]
        with open(out / f"{seed}.txt", "w") as report:
            command = [str(RUN), str(out / "lazyjoin"), f"--out={out / str(seed)}", *words]
            codes.append(subprocess.call(command, stdout=report, stderr=report))
        verdict = {0: "all holds", 1: "VIOLATED"}.get(codes[-1], "NO VERDICT")
        print(f"{time.strftime('%H:%M')} {verdict}: {' '.join(words)}", flush=True)
    return codes


def main() -> int:
    cli = argparse.ArgumentParser(description=__doc__, epilog="Its exit codes are those of `run`.")
    cli.add_argument("binary", type=Path)
    cli.add_argument("out", type=Path, help="a new folder for each run's record and report")
    cli.add_argument("--minutes", type=float, default=60, help="for how long rounds begin")
    args = cli.parse_args()
    args.out.mkdir(parents=True)
    shutil.copy(args.binary, args.out / "lazyjoin")
    seeds = [random.sample(range(10**8, 10**9), len(lane)) for lane in LANES]
    deadline = time.monotonic() + 60 * args.minutes
    with ThreadPoolExecutor(len(LANES)) as pool:
        runs = [pool.submit(play, *it, args.out, deadline) for it in zip(LANES, seeds, strict=True)]
    codes = {code for run in runs for code in run.result()}
    total = tallies.total([path for path in args.out.iterdir() if path.is_dir()])
    tallies.show(total)
    missing = [name for title, names in NEEDED.items() for name in names if not total[title][name]]
    if missing:
        print(f"\nNO VERDICT: the record lacks {'; '.join(missing)}.")
    return 1 if 1 in codes else 2 if missing or codes != {0} else 0


sys.exit(main())
