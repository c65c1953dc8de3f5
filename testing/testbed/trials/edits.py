"""Changes tables in part, by flags and by statements, and compares them with DuckDB's after every step."""

import argparse
import sys
import tempfile
import time
import traceback
from pathlib import Path

from changes import appends, columns, statements
from changes.bench import Case


def passes(options: argparse.Namespace, name: str, case: Case) -> bool:
    started = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="lazyjoin-edits-") as home:
        try:
            case(options, Path(home))
        except Exception:
            print(
                f"FAILED  {name}, seed {options.seed}\n{traceback.format_exc()[-6000:]}", flush=True
            )
            return False
    print(f"ok      {name} ({time.monotonic() - started:.0f} s)", flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the testbed supplies this")
    parser.add_argument("--only", default="", help="run only the cases with this in their names")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=12, help="of each random history")
    options = parser.parse_args()
    cases = {
        name: it
        for name, it in (appends.CASES | columns.CASES | statements.CASES).items()
        if options.only in name
    }
    outcomes = [passes(options, name, case) for name, case in cases.items()]
    sys.exit(not (outcomes and all(outcomes)))


if __name__ == "__main__":
    main()
