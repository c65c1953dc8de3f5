"""main.py [CASE]: runs one case in the working folder, or lists them all. `mod.rs` starts it."""

import importlib
import sys
from pathlib import Path

import rig

for path in sorted(Path(__file__).parent.glob("cases_*.py")):
    importlib.import_module(path.stem)
if len(sys.argv) == 1:
    print(*rig.CASES, sep="\n")
elif problem := rig.CASES[sys.argv[1]]():
    sys.exit(problem)
