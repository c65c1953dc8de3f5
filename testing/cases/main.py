"""Runs the cases, each in a process, a process group and a folder of its own. Start it through `run`."""

import argparse
import importlib
import os
import signal
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import rig

HOLDS, BROKEN, NO_VERDICT = "holds", "BROKEN", "NO VERDICT"
SECONDS_AT_MOST = 900
HERE = Path(__file__).parent


def listed_in(file):
    """The lines of a file that lists cases, each split into at most three parts: a bug, a case, and the rest."""
    lines = (HERE / file).read_text().splitlines()
    entries = [line.split(maxsplit=2) for line in lines if line and not line.startswith("#")]
    if unknown := [name for _, name, *_ in entries if name not in rig.CASES]:
        sys.exit(f"error: {file} names cases that do not exist: {unknown}")
    return entries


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
    with tempfile.TemporaryDirectory(prefix=f"{name}-", ignore_cleanup_errors=True) as home:
        with open(Path(home, "case.log"), "w") as log:
            child = subprocess.Popen([sys.executable, __file__, "--here", name], cwd=home, stdout=log, stderr=log, start_new_session=True)
        # The case is reaped only after its group is killed. Until then no other group can get its id.
        rig.until(lambda: os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT), SECONDS_AT_MOST)
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()
        lines = Path(home, "case.log").read_text(errors="replace").splitlines()
        verdict = next((line for line in reversed(lines) if line == HOLDS or line.startswith((BROKEN, NO_VERDICT))), f"{NO_VERDICT}: it did not end")
        if keep and verdict != HOLDS:
            subprocess.run(["cp", "-a", home, keep])
    print(f"{BUGS.get(name, 'guard')} {name}: {verdict}", flush=True)
    return verdict


def run_known_issues():
    """Runs the cases that are expected to fail. Many are races or wait on clocks, so one that does not show its bug is only reported."""
    reasons = {name: "".join(reason) for _, name, *reason in listed_in("known-issues.txt")}
    with ThreadPoolExecutor(args.parallel) as pool:
        verdicts = dict(zip(reasons, pool.map(lambda name: run_apart(name, args.keep), reasons)))
    unshown = [name for name, verdict in verdicts.items() if not (verdict.startswith(BROKEN) and reasons[name] in verdict)]
    for name in unshown:
        print(f"{name} did not show its known issue this time")
    print(f"{len(reasons) - len(unshown)} of {len(reasons)} cases of known issues failed as expected")


cli = argparse.ArgumentParser(prog="run BINARY")
cli.add_argument("words", nargs="*", help="run only these: a bug of bugs.txt such as L1, a group such as L, or a part of a case's name or its file's")
cli.add_argument("--parallel", type=int, default=4)
cli.add_argument("--keep", metavar="DIR", help="copy the folder of each case that does not hold to here")
cli.add_argument("--known-issues", action="store_true", help="run the cases of known-issues.txt, which are expected to fail")
cli.add_argument("--here", help=argparse.SUPPRESS)
args = cli.parse_args()
for path in sorted(HERE.glob("cases_*.py")):
    importlib.import_module(path.stem)
if args.here:
    run_here(args.here)
    sys.exit()
if args.keep:
    Path(args.keep).mkdir(parents=True, exist_ok=True)
BUGS = {name: bug for bug, name in listed_in("bugs.txt")}
if args.known_issues:
    run_known_issues()
    sys.exit()
names = [name for name in BUGS | rig.CASES if is_chosen(name, args.words)]
with ThreadPoolExecutor(args.parallel) as pool:
    verdicts = list(pool.map(lambda name: run_apart(name, args.keep).partition(":")[0], names))
print(f"{verdicts.count(HOLDS)} of {len(names)} hold; {verdicts.count(BROKEN)} broken; {verdicts.count(NO_VERDICT)} with no verdict")
sys.exit(not names or verdicts.count(HOLDS) < len(names))
