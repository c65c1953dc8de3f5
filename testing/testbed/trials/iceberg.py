"""Reads and writes Iceberg tables beside Spark and pyiceberg, on a SeaweedFS server and on the local disk."""

import argparse
import functools
import sys
import tempfile
import time
import traceback
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lake import reads, writes
from lake.engine import Engine
from lake.histories import History
from lake.servers import Lake, start_spark
from nights.formats import spark_reads_and_expires_a_refreshed_iceberg_table

CASES_AT_ONCE = 4


class Trial:
    """What every case is given."""

    def __init__(self, options, home, lake, starting_spark):
        self.home, self.lake, self.starting_spark = home, lake, starting_spark
        self.seed, self.filters, self.statements = options.seed, options.filters, options.statements
        self.engine = Engine(Path(options.binary).resolve(), home, lake.variables())

    @property
    def spark(self):
        session = self.starting_spark.result()
        # Spark keeps its active session for each thread.
        session._jvm.org.apache.spark.sql.SparkSession.setActiveSession(session._jsparkSession)
        return session


def history(catalog, version, seed, rounds, trial):
    History(trial, catalog, version, seed).run(rounds)


def passes(trial, name, case):
    started = time.monotonic()
    try:
        case(trial)
        print(f"ok      {name} ({time.monotonic() - started:.0f} s)", flush=True)
        return True
    except Exception:
        lines = traceback.format_exc(limit=6, chain=False).splitlines()
        print(f"FAILED  {name}", *[line for line in lines if not line.lstrip().startswith("at ")][:200], sep="\n", flush=True)
        return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["--binary", "--spark", "--jars"]:
        parser.add_argument(name, required=True, help="the testbed supplies this")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--histories", type=int, default=2, help="how many tables Spark takes through a random history")
    parser.add_argument("--rounds", type=int, default=1, help="how often each kind of change occurs in a history")
    parser.add_argument("--filters", type=int, default=3, help="how many random filters are tried after each round")
    parser.add_argument("--statements", type=int, default=1, help="how many statements lazyjoin applies after each of Spark's rounds")
    parser.add_argument("--only", default="", help="run only the cases with this in their names")
    options = parser.parse_args()
    warnings.simplefilter("ignore")

    cases = {}
    for seed in range(options.seed, options.seed + options.histories):
        catalog, version = [("folder", 1), ("lake", 2), ("folder", 3), ("lake", 1), ("folder", 2), ("lake", 3)][seed % 6]
        cases[f"history {seed} of Spark, in format version {version}"] = functools.partial(history, catalog, version, seed, options.rounds)
    cases |= {case.__name__: case for case in reads.WITHOUT_SPARK + writes.WITHOUT_SPARK + writes.WITH_SPARK + reads.WITH_SPARK + [spark_reads_and_expires_a_refreshed_iceberg_table]}
    cases = {name: case for name, case in cases.items() if options.only in name}
    with tempfile.TemporaryDirectory(prefix="lazyjoin-iceberg-") as home, Lake(Path(home)) as lake, ThreadPoolExecutor(1 + CASES_AT_ONCE) as pool:
        starting_spark = pool.submit(start_spark, options.spark, options.jars, lake, Path(home))
        trial = Trial(options, Path(home), lake, starting_spark)
        outcomes = list(pool.map(functools.partial(passes, trial), cases, cases.values()))
        starting_spark.result().stop()
    sys.exit(not (outcomes and all(outcomes)))


if __name__ == "__main__":
    main()
