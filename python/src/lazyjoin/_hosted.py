"""One node of a cluster for one job, as a child of this process. See docs/guide/hosts.md."""

import json
import os
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from lazyjoin._command import binary
from lazyjoin._errors import FailedError


class HostedNode:
    """A running `lazyjoin hosted`. It stops and removes its files when this process ends."""

    def __init__(self, arguments: Sequence[str], secret: str, env: Mapping[str, str]) -> None:
        """Returns when the node is ready. Its log goes to this process's stderr."""
        self._process = subprocess.Popen(
            [binary(), "hosted", *arguments, "--json"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={"LAZYJOIN_LOG": "warn", **os.environ, **env},
            bufsize=0,
        )
        assert self._process.stdin is not None
        assert self._process.stdout is not None
        try:
            # A node that has refused its flags has closed its stdin, and says why on stdout.
            with suppress(BrokenPipeError):
                self._process.stdin.write(f"{secret}\n".encode())
            ready = json.loads(self._process.stdout.readline() or "{}")
            if "address" not in ready:
                reason = ready.get("error", "it died")
                raise FailedError(f"the {arguments[0]} did not start: {reason}", "died")
        except BaseException:
            self.stop()
            raise
        self.address: str = ready["address"]
        self.keys: str = ready["keys"]
        self.page: str | None = ready.get("page")

    def stop(self) -> None:
        """Closes the node's stdin, and waits until it has cleaned up."""
        if self._process.returncode is None:
            self._process.communicate()


class PortableKeys:
    """The keys of a node, for a process on another machine."""

    def __init__(self, keys: str, work_dir: str | os.PathLike[str] | None) -> None:
        self._files = {file.name: file.read_bytes() for file in Path(keys).iterdir()}
        self._work_dir = work_dir

    @contextmanager
    def folder(self) -> Iterator[str]:
        """A private folder with the keys. A janitor removes it, even if this process is killed."""
        if self._work_dir is not None:
            Path(self._work_dir).mkdir(parents=True, exist_ok=True)
        folder = tempfile.mkdtemp(prefix="lazyjoin-", dir=self._work_dir)
        janitor = [binary(), "hosted", "janitor", folder]
        with subprocess.Popen(
            janitor, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, process_group=0
        ):
            for name, content in self._files.items():
                Path(folder, name).touch(0o600)
                Path(folder, name).write_bytes(content)
            yield folder
