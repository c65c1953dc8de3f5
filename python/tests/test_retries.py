"""However a try ends, the next one finishes the task, and only one job ever commits."""

import os
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Unpack

import pytest
from harness import Cluster, children, frozen, wait_until

from lazyjoin import Client, FailedError, JobOptions, OutcomeUnknownError, Progress
from lazyjoin._command import binary

EXAMPLES = Path(__file__).parent.parent / "examples"


def try_task(client: Client, **options: Unpack[JobOptions]) -> str:
    """It does not replace its table, so a second job would be refused."""
    options["job_id"] = client.job_id_for("task")
    return client.join("scans", "parcels", on="id", into="out", **options).job_id


def test_a_retry_after_the_commit_repeats_nothing(client: Client) -> None:
    def contents() -> list[tuple[object, ...]]:
        """The counts of short and unavailable files change whenever a worker reconnects."""
        return [(it.name, it.version, it.rows, it.bytes, it.files) for it in client.tables()]

    assert try_task(client) == "task.1"
    before = contents()
    assert (try_task(client), contents()) == ("task.1", before)


def test_a_committed_try_is_found_though_an_earlier_one_is_unknown(client: Client) -> None:
    """A recovery brings back the job that committed, and not the one that failed before it."""
    client.join("scans", "parcels", on="id", into="out", job_id="task.2")
    assert try_task(client) == "task.2"


def test_a_retry_after_a_failure_starts_a_new_job(cluster: Cluster, client: Client) -> None:
    with frozen(cluster.workers[0]):
        with pytest.raises(FailedError, match="no progress"):
            try_task(client, stall_timeout="2s")
        with pytest.raises(FailedError, match="cancelled"):
            try_task(client, progress=lambda progress: client.cancel(progress.job_id))
    assert try_task(client) == "task.3"


def test_a_retry_after_exit_code_3_attaches(cluster: Cluster, client: Client) -> None:
    others = children()

    def terminate(_: Progress) -> None:
        for pid in children() - others:
            os.kill(pid, signal.SIGTERM)

    with frozen(cluster.workers[0]), pytest.raises(OutcomeUnknownError, match="may still commit"):
        try_task(client, progress=terminate)
    assert try_task(client) == "task.1"


def test_a_retry_after_a_lost_quorum_commits_once(cluster: Cluster, client: Client) -> None:
    with ExitStack() as faults:
        faults.enter_context(frozen(cluster.workers[0]))

        def freeze_the_quorum(_: Progress) -> None:
            faults.enter_context(frozen(*cluster.coordinators))

        with pytest.raises(OutcomeUnknownError) as raised:
            try_task(client, stall_timeout="5s", progress=freeze_the_quorum)
    assert (raised.value.kind, raised.value.job_id) == ("outcome_unknown", "task.1")
    # The first job may have reached its stall timeout while the quorum was frozen, or not.
    with suppress(FailedError):
        try_task(client)
    job_id = try_task(client)
    assert client.job("task.1").state == ("committed" if job_id == "task.1" else "failed")


def test_the_nightly_script_survives_being_killed(cluster: Cluster) -> None:
    client, night = cluster.client, "2027-01-01"
    subprocess.run([sys.executable, EXAMPLES / "make_sample.py", cluster.input, night], check=True)
    client.load("parcels", cluster.input / "parcels")
    name, folder = f"scans_{night}", f"scans/{night}"
    client.attach(name, folder, min_copies=2, replace=True, job_id=f"attach-{night}.1")

    script = [sys.executable, str(EXAMPLES / "nightly.py"), night]
    # A frozen worker keeps the join from ending.
    command = cluster.folder / "freeze-at-join"
    freeze = f'case " $* " in *" join "*) kill -STOP {cluster.workers[0]};; esac'
    command.write_text(f'#!/bin/sh\n{freeze}\nexec "{binary()}" "$@"\n')
    command.chmod(0o755)
    environment = {**cluster.environment(), "LAZYJOIN_BINARY": str(command)}
    with ExitStack() as faults:
        faults.callback(os.kill, cluster.workers[0], signal.SIGCONT)
        first = subprocess.Popen(script, env=environment, process_group=0)
        wait_until(lambda: client.status()["jobs"])
        assert client.job(f"enrich-{night}.1").state == "running"
        os.killpg(first.pid, signal.SIGKILL)
        first.wait()
    second = subprocess.check_output(script, env=cluster.environment(), text=True)
    assert second == f"job enrich-{night}.1 committed enriched_{night}: 1,000,000 rows\n"
