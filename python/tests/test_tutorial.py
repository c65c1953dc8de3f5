"""The tutorial's own commands, from its first join to its nightly job.

`testing/tutorial` also runs its installation, which builds the package.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from lazyjoin._command import binary

ROOT = Path(__file__).parents[2]
# The table of cron is a file here.
PREAMBLE = """
trap 'jobs -p | xargs -r kill; wait' EXIT
crontab() { if [ "$1" = -l ]; then cat crontab; else cat >new && mv new crontab; fi; }
touch crontab
"""


def test_the_tutorial_runs_as_it_is_written(tmp_path: Path) -> None:
    page = (ROOT / "docs/guide/tutorial.md").read_text()
    blocks = re.findall(r"(?s)```sh\n(.*?)```", page[page.index("## 2.") : page.index("## 8.")])
    shutil.copytree(ROOT / "python/examples", tmp_path, dirs_exist_ok=True)
    (tools := tmp_path / "venv/bin").mkdir(parents=True)
    (tools / "lazyjoin").symlink_to(binary())
    (tools / "python").write_text(f'#!/bin/sh\nexec "{sys.executable}" "$@"\n')
    (tools / "python").chmod(0o755)
    cluster = ("LAZYJOIN_COORDINATORS", "LAZYJOIN_KEYS")
    environment = {name: value for name, value in os.environ.items() if name not in cluster}
    environment["PATH"] = f"{tools}:{environment['PATH']}"

    script = PREAMBLE + "".join(blocks)
    done = subprocess.run(
        ["bash", "-ec", script], cwd=tmp_path, env=environment, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    nights = re.findall(r"job (enrich-\S+) committed \S+ 1,000,000 rows", done.stdout)
    assert len(nights) == 2, done.stdout
