"""Puts the `lazyjoin` command and the Spark plugin in the wheel.

The command is built from the source, unless LAZYJOIN_BINARY names one. The wheel holds it only
once, so the plugin's jar lacks it until `lazyjoin.spark.jar` is called.

The package works without the plugin. So if that cannot be built, the wheel gets a note of the
reason instead, which `lazyjoin.spark.configure` shows.
"""

import json
import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from hatchling.builders.wheel import WheelBuilderConfig

SOURCE = Path(__file__).resolve().parents[1]


class Hook(BuildHookInterface[WheelBuilderConfig]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self.folder = Path(tempfile.mkdtemp())
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")
        binary = os.environ.get("LAZYJOIN_BINARY") or build_binary()
        build_data["shared_scripts"][binary] = "lazyjoin"
        plugin = jar_or_note(self.folder)
        build_data["force_include"][str(plugin)] = f"lazyjoin/{plugin.name}"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        shutil.rmtree(self.folder)


def build_binary() -> str:
    command = ["cargo", "build", "--release", "--locked", "--package=lazyjoin"]
    command.append("--message-format=json-render-diagnostics")
    messages = map(json.loads, subprocess.check_output(command, cwd=SOURCE).splitlines())
    return str(next(it["executable"] for it in messages if it.get("executable")))


def jar_or_note(folder: Path) -> Path:
    missing = [tool for tool in ("java", "mvn") if shutil.which(tool) is None]
    if missing:
        reason = f"this machine had no {' and no '.join(f'`{it}`' for it in missing)}"
    else:
        settings = [f"-Dlazyjoin.binaries={folder / 'none'}", f"-Dlazyjoin.target={folder}"]
        command = ["mvn", "--batch-mode", "--quiet", f"--file={SOURCE / 'spark'}", *settings]
        maven = subprocess.run([*command, "package"], capture_output=True, text=True, check=False)
        if maven.returncode == 0:
            return (folder / "lazyjoin-spark.jar").rename(folder / "plugin.zip")
        reason = f"Maven failed:\n{(maven.stdout + maven.stderr).strip()[:2000]}"
    print(f"The Spark plugin is left out, because {reason}", file=sys.stderr)
    note = folder / "plugin.missing"
    note.write_text(reason)
    return note
