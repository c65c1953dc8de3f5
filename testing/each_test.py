#!/usr/bin/env python3
"""each_test.py PROGRAM [ARGUMENT...]: Cargo's runner of test programs in `./test`.

It gives each end-to-end test a process of its own. Those tests fork for every node that they start,
and a fork stalls all threads of a process for a time that grows with its memory.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path


def passes(program: str, name: str) -> bool:
    began = time.monotonic()
    command = [program, "--include-ignored", "--exact", name]
    run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = run.stdout.decode(errors="replace")
    verdict = f"FAILED with exit code {run.returncode}\n{output}" if run.returncode else "ok"
    sys.stdout.write(f"test {name}, {time.monotonic() - began:.0f} s ... {verdict}\n")
    sys.stdout.flush()
    return run.returncode == 0


def names(*command: str) -> list[str]:
    lines = subprocess.check_output([*command, "--list"], text=True).splitlines()
    return [line.removesuffix(": test") for line in lines if line.endswith(": test")]


def main(program: str, *arguments: str) -> int:
    if not Path(program).name.startswith("binary-") or any(
        it.startswith("-") and it != "--skip" for it in arguments
    ):
        os.execv(program, [program, *arguments])
    ignored = set(names(program, "--ignored"))
    chosen = [name for name in names(program, *arguments) if name not in ignored]
    # Each test runs a cluster, so one for each core would starve them.
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) * 3 // 4 + 1) as pool:
        passed = sum(pool.map(partial(passes, program), chosen))
    print(f"{passed} passed; {len(chosen) - passed} failed")
    return int(passed < len(chosen))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
