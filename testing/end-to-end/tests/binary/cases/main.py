"""main.py [CASE]: runs one case in the working folder, or lists them all. `mod.rs` starts it."""

import importlib
import shutil
import sys
from pathlib import Path

import rig

SCENES_MAX = 10


def verdict(case: rig.Case) -> str | None:
    """A case that has missed its scene has judged nothing yet, so it starts afresh."""
    for _ in range(SCENES_MAX - 1):
        try:
            return case()
        except rig.Missed as missed:
            print(missed)
            for path in set(Path().iterdir()) - {Path("case.log")}:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
    return case()


for path in sorted(Path(__file__).parent.glob("cases_*.py")):
    importlib.import_module(path.stem)
if len(sys.argv) == 1:
    print(*rig.CASES, sep="\n")
elif problem := verdict(rig.CASES[sys.argv[1]]):
    sys.exit(problem)
