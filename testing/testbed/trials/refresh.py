"""Refreshes results through seeded random histories of changes, and compares them with DuckDB's join after every night."""

import argparse
import contextlib
import functools
import sys
import tempfile
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from cluster import Cluster
from iceberg import CASES_AT_ONCE, passes
from lake.engine import Engine
from lake.servers import Lake
from nights import formats, mishaps, untidy
from nights.faults import faults
from nights.history import random_history

WORKERS = 3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the testbed supplies this")
    parser.add_argument("--seed", type=int, default=0, help="that of the first history")
    parser.add_argument(
        "--histories",
        type=int,
        default=12,
        help="12 have every join both ways round, and 60 have each into every kind of result",
    )
    parser.add_argument("--nights", type=int, default=6)
    parser.add_argument("--only", default="", help="run only the cases with this in their names")
    parser.add_argument(
        "--changed-keys-max",
        type=int,
        help="run every history on a cluster whose workers may hold only so many changed keys",
    )
    parser.add_argument(
        "--unique-keys",
        action="store_true",
        help="on most nights no key of the small table repeats, so that outer joins give back their rows",
    )
    parser.add_argument(
        "--faults",
        action="store_true",
        help="run every history on a cluster whose nodes are killed, paused and wiped meanwhile",
    )
    options = parser.parse_args()
    warnings.simplefilter("ignore")

    seeds = range(options.seed, options.seed + options.histories)
    cases = {
        f"history {seed}": functools.partial(random_history, seed, options.nights) for seed in seeds
    } | formats.CASES
    cases |= {f"mishaps {seed}": functools.partial(mishaps.random_history, seed) for seed in seeds}
    for case in [untidy.rewritten_files, untidy.changed_lookup]:
        cases |= {
            f"untidy {case.__name__} {seed}": functools.partial(case, seed, options.nights)
            for seed in seeds
        }
    cases = {name: case for name, case in cases.items() if options.only in name}
    with tempfile.TemporaryDirectory(prefix="lazyjoin-refresh-") as home, Lake(Path(home)) as lake:
        home, env = Path(home), lake.aws | lake.variables()
        for folder in ["input", "shared"]:
            (home / folder).mkdir()
        room = options.changed_keys_max
        shared, limits = f"--shared={home}/shared", [f"--changed-keys-max={room}"] * bool(room)
        with (
            Cluster(
                options.binary, home, WORKERS, 256, shared, env=env, coordinator_args=limits
            ) as cluster,
            faults(cluster, WORKERS, options.seed) if options.faults else contextlib.nullcontext(),
            ThreadPoolExecutor(CASES_AT_ONCE) as pool,
        ):
            engine = Engine(Path(options.binary).resolve(), home, env)
            nodes = {
                name: value for name, value in cluster.env.items() if name.startswith("LAZYJOIN_")
            }
            trial = SimpleNamespace(
                home=home,
                lake=lake,
                engine=engine,
                on_cluster=engine.using(env | nodes),
                changed_keys_max=room,
                needs_cluster=bool(room) or options.faults,
                unique_keys=options.unique_keys,
                reasons=[],
            )
            outcomes = list(pool.map(functools.partial(passes, trial), cases, cases.values()))
    if "untidy" in options.only:
        for words in ["old rows", "rows of a lookup", "damaged"]:
            count = sum(words in reason for reason in trial.reasons)
            print(f"{count} of {len(trial.reasons)} nights with a killed worker say `{words}`")
    given_back = sum("gives back" in reason for reason in trial.reasons)
    if options.unique_keys:
        print(f"the result gave back rows on {given_back} of {len(trial.reasons)} nights")
        outcomes.append(given_back > 0)
    sys.exit(not (outcomes and all(outcomes)))


if __name__ == "__main__":
    main()
