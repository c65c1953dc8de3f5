"""Runs the tests that start no process and open no socket, all at once. `./test --quick` calls it.

Cargo builds the whole workspace, since a part of it would have other features and be built anew.
"""

import json
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PURE_CRATES = {
    "catalog",
    "history",
    "leader",
    "ledger",
    "refresh",
    "manifest",
    "model",
    "predicate",
    "protocol",
    "scheduler",
    "shapes",
    "simulator",
    "sql",
    "stored",
}
PURE_TESTS = {("quorum", "model")}


def programs() -> Iterator[tuple[Path, str]]:
    """The folder and the executable of each test program."""
    build = ["cargo", "test", "--workspace", "--locked", "--no-run"]
    build.append("--message-format=json-render-diagnostics")
    for line in subprocess.check_output(build, text=True).splitlines():
        built = json.loads(line)
        if built.get("executable") and built["profile"]["test"]:
            folder = Path(built["manifest_path"]).parent
            if folder.name in PURE_CRATES or (folder.name, built["target"]["name"]) in PURE_TESTS:
                yield folder, built["executable"]


def passes(program: tuple[Path, str]) -> bool:
    folder, executable = program
    run = subprocess.run([executable, "--quiet"], cwd=folder, capture_output=True, text=True)
    output = run.stdout + run.stderr if run.returncode else run.stdout.strip().splitlines()[-1]
    print(f"{folder.name}, {Path(executable).name.rpartition('-')[0]}: {output}", flush=True)
    return run.returncode == 0


if __name__ == "__main__":
    chosen = list(programs())
    with ThreadPoolExecutor(len(chosen)) as pool:
        sys.exit(0 if all(list(pool.map(passes, chosen))) else 1)
