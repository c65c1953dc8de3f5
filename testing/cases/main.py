"""Runs the cases, each in a process, a process group and a folder of its own. Start it through `run`."""

import argparse
import importlib
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import rig

HOLDS, BROKEN, NO_VERDICT = "holds", "BROKEN", "NO VERDICT"
SECONDS_AT_MOST = 2 * rig.LONG_WAIT
HERE = Path(__file__).parent


def listed_in(file, column):
    """The lines of a file that names a case in this column, each split into words."""
    lines = (HERE / file).read_text().splitlines()
    entries = [line.split() for line in lines if line and not line.startswith("#")]
    if unknown := [words[column] for words in entries if words[column] not in rig.CASES]:
        sys.exit(f"error: {file} names cases that do not exist: {unknown}")
    return entries


def check_that_they_exist(tests):
    """Each is a Rust function, or a script of the simulator."""
    for test in tests:
        is_script = (HERE / f"../simulator/tests/regressions/{test}.txt").exists()
        if not is_script and subprocess.run(["git", "grep", "-qF", f"fn {test}(", "--", ":/*.rs"], cwd=HERE).returncode:
            sys.exit(f"error: by-hand.txt names a test that does not exist: {test}")


def is_chosen(name, words):
    bug = BUGS.get(name, "")
    return not words or any(word in (bug, bug[:1]) if word[0].isupper() else word in f"{rig.CASES[name].__module__} {name}" for word in words)


def run_here(name):
    try:
        problem = rig.CASES[name]()
        print(f"{BROKEN}: {' '.join(problem.split())}" if problem else HOLDS)
    except Exception as error:
        traceback.print_exc()
        print(f"{NO_VERDICT}: {type(error).__name__}: {' '.join(str(error).split())[-300:]}")


def run_apart(name, keep):
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix=f"{name}-", ignore_cleanup_errors=True) as home:
        with open(Path(home, "case.log"), "w") as log:
            child = subprocess.Popen([sys.executable, __file__, "--here", name], cwd=home, stdout=log, stderr=log, start_new_session=True)
        # The case is reaped only after its group is killed. Until then no other group can get its id.
        rig.until(lambda: os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT), SECONDS_AT_MOST)
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        _, child.returncode, used = os.wait4(child.pid, 0)
        lines = Path(home, "case.log").read_text(errors="replace").splitlines()
        verdict = next((line for line in reversed(lines) if line == HOLDS or line.startswith((BROKEN, NO_VERDICT))), f"{NO_VERDICT}: it did not end")
        if keep and verdict != HOLDS:
            subprocess.run(["cp", "-a", home, keep])
    print(f"{BUGS.get(name, 'guard')} {name} ({time.monotonic() - began:.0f} s, {used.ru_utime + used.ru_stime:.0f} s of CPU): {verdict}", flush=True)
    return verdict


cli = argparse.ArgumentParser(prog="run BINARY")
cli.add_argument("words", nargs="*", help="run only these: a bug of bugs.txt such as L1, a group such as L, or a part of a case's name or its file's")
cli.add_argument("--parallel", type=int, default=4)
cli.add_argument("--keep", metavar="DIR", help="copy the folder of each case that does not hold to here")
cli.add_argument("--dependable", action="store_true", help="leave out the cases of by-hand.txt, as `./test` does")
cli.add_argument("--skip", default=(), metavar="END", help="leave out the cases whose names end so")
cli.add_argument("--here", help=argparse.SUPPRESS)
args = cli.parse_args()
for path in sorted(HERE.glob("cases_*.py")):
    importlib.import_module(path.stem)
if args.here:
    run_here(args.here)
    sys.exit()
if args.keep:
    Path(args.keep).mkdir(parents=True, exist_ok=True)
BUGS = {name: bug for bug, name in listed_in("bugs.txt", 1)}
left_out = {name: tests for name, *tests in listed_in("by-hand.txt", 0)} if args.dependable else {}
check_that_they_exist({test for tests in left_out.values() for test in tests})
names = [name for name in BUGS | rig.CASES if is_chosen(name, args.words) and name not in left_out and not name.endswith(args.skip)]
with ThreadPoolExecutor(args.parallel) as pool:
    verdicts = list(pool.map(lambda name: run_apart(name, args.keep), names))
# `./test` repeats only the end of this output.
failures = [f"{name}: {verdict}" for name, verdict in zip(names, verdicts) if verdict != HOLDS]
print(*failures, f"{len(names) - len(failures)} of {len(names)} hold", sep="\n")
sys.exit(not names or bool(failures))
