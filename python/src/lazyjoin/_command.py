"""One run of the `lazyjoin` command, followed through its `--events`.

A run succeeds only if the command both says so and exits with 0. The process is stopped when
its `with` block ends.
"""

import ctypes
import functools
import importlib.metadata
import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from io import BufferedReader
from pathlib import Path
from typing import IO, Any, Self

from lazyjoin._errors import BadInputError, FailedError, OutcomeUnknownError

Json = dict[str, Any]

ERRORS_BY_EXIT_CODE = {1: FailedError, 2: BadInputError, 3: OutcomeUnknownError}
# Long enough for an interrupted load to cancel itself.
STOP_SECONDS = 5
OTHER_LINES_KEPT = 10
# Linux refuses an argument of 128 KiB.
LINE_BYTES_MAX = 64 << 10
PR_SET_PDEATHSIG = 1

_before_exec: ContextVar[Callable[[], None] | None] = ContextVar("before_exec", default=None)


@contextmanager
def ending_with_caller() -> Iterator[None]:
    """The kernel ends the commands that start in this block if their thread ends first.

    It is not the default, since it takes a full fork, and a stream may outlive its thread.
    """
    prctl, parent = ctypes.CDLL(None).prctl, os.getpid()

    def tie() -> None:
        if prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL)) or os.getppid() != parent:
            os._exit(1)

    token = _before_exec.set(tie)
    try:
        yield
    finally:
        _before_exec.reset(token)


def binary() -> str:
    return os.environ.get("LAZYJOIN_BINARY") or _installed_binary()


@functools.cache
def _installed_binary() -> str:
    """Finds the command that came with this package, even if its environment is not activated."""
    try:
        files = importlib.metadata.files("lazyjoin") or []
    except importlib.metadata.PackageNotFoundError:
        files = []
    paths = (Path(file.locate()).resolve() for file in files if file.name == "lazyjoin")
    found = next((str(path) for path in paths if path.is_file()), None) or shutil.which("lazyjoin")
    if found is None:
        raise BadInputError(
            "cannot find the `lazyjoin` command; install the package again", "usage"
        )
    return found


@contextmanager
def _command_line(arguments: list[str]) -> Iterator[tuple[list[str], list[int]]]:
    """Yields the words that give the command these arguments, and the files it must inherit."""
    if sum(len(os.fsencode(argument)) for argument in arguments) <= LINE_BYTES_MAX:
        yield arguments, []
        return
    with tempfile.TemporaryFile("w+") as file:
        json.dump(arguments, file)
        file.seek(0)
        yield [f"@/dev/fd/{file.fileno()}"], [file.fileno()]


class Run:
    def __init__(
        self,
        arguments: Sequence[str],
        *,
        keep_output: bool = False,
        output: IO[bytes] | None = None,
    ) -> None:
        with _command_line(["--events", *arguments]) as (words, descriptors):
            self._process = subprocess.Popen(
                [binary(), *words],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE if keep_output else output or subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                pass_fds=descriptors,
                preexec_fn=_before_exec.get(),
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for pipe in (self._process.stdout, self._process.stderr):
            if pipe is not None:
                pipe.close()
        self._process.terminate()
        try:
            self._process.wait(STOP_SECONDS)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()

    @property
    def output(self) -> BufferedReader:
        assert isinstance(self._process.stdout, BufferedReader)
        return self._process.stdout

    def finish(
        self,
        *,
        changes: bool = False,
        job_id: str | None = None,
        on_progress: Callable[[Json], object] = lambda _: None,
    ) -> Json:
        """Waits for the command to exit, and returns its JSON result or raises its error.

        If a command that `changes` the cluster is killed, its outcome is unknown and not a failure.
        """
        assert self._process.stderr is not None
        if self._process.stdout is not None:
            self._process.stdout.close()
        outcome: Json = {}
        other_lines: deque[str] = deque(maxlen=OTHER_LINES_KEPT)
        for line in self._process.stderr:
            try:
                event = json.loads(line) if line.startswith(b"{") else {}
            except ValueError:
                event = {}
            if "progress" in event:
                on_progress(event["progress"])
            elif "done" in event or "error" in event:
                outcome = event
            else:
                other_lines.append(line.decode(errors="replace").rstrip())

        code = self._process.wait()
        if code == 0 and "done" in outcome:
            return dict(outcome["done"])
        if code in ERRORS_BY_EXIT_CODE and "error" in outcome:
            error = outcome["error"]
            raise ERRORS_BY_EXIT_CODE[code](error["error"], error["error_kind"], job_id)
        message = "\n".join([f"the `lazyjoin` command died with status {code}", *other_lines])
        raise (OutcomeUnknownError if changes else FailedError)(message, "died", job_id)
