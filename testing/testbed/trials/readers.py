"""Reads a cluster's tables over S3 with DuckDB, Polars, deltalake, Spark and boto3."""

import argparse
import sys
import tempfile
import time
import traceback
from pathlib import Path

from served import port, tools


def passes(options, name, case):
    started = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="lazyjoin-readers-") as home:
        try:
            case(options, Path(home))
        except Exception:
            lines = traceback.format_exc().splitlines()
            lines = [it[:600] for it in lines if not it.lstrip().startswith("at ")]
            print(f"FAILED  {name}", *lines[:100], sep="\n", flush=True)
            return False
    print(f"ok      {name} ({time.monotonic() - started:.0f} s)", flush=True)
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["--binary", "--spark", "--jars"]:
        parser.add_argument(name, required=True, help="the testbed supplies this")
    parser.add_argument("--only", default="", help="run only the cases with this in their names")
    options = parser.parse_args()
    cases = {name: it for name, it in (tools.CASES | port.CASES).items() if options.only in name}
    outcomes = [passes(options, name, case) for name, case in cases.items()]
    sys.exit(not (outcomes and all(outcomes)))


if __name__ == "__main__":
    main()
