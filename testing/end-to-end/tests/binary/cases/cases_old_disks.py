"""What is found again on disks from before an edit, an upgrade or a recovery."""

import json
import os
import shlex
import shutil
import socketserver
import subprocess
import threading
from pathlib import Path

from cases_attaching import ATTACH, FIRST, land
from cases_control import restore
from cases_left_files import managed_copies
from cases_other_writers import TABLE, sharing
from cases_recovery import (
    blank_disks_on_a_backup_from_before_the_first_worker,
    take_the_turn_of_a_fixture,
    wait_until_filled,
)
from rig import (
    BINARY,
    PATIENTLY,
    Missed,
    Nodes,
    arrow,
    awaited,
    case,
    cluster,
    end,
    known_issue,
    outcome,
    patience,
    preloading,
    run,
    stall_timeout,
    unless,
    until,
    write,
)

EDITED = Path(__file__).parents[2] / "fixtures/stopped/8c22211a-edited.tar.xz"


def back_up_stopped(nodes: Nodes, *names: str) -> None:
    nodes.take_down(*names)
    for name in names:
        shutil.copytree(f"{name}/data", f"{name}/backup")
    nodes.add(*names)


@case
@known_issue("B1010", "forgotten the details")
def an_append_of_8c22211a_is_repeated_after_a_recovery() -> str | None:
    subprocess.run(["tar", "-xf", EDITED], check=True)
    record = json.loads(Path("cluster.json").read_text())
    append = [*shlex.split(record["jobs"]["kept-append"]["line"]), "--job-id=kept-append"]
    os.environ |= {"LAZYJOIN_KEYS": "operator", "LAZYJOIN_COORDINATORS": record["coordinators"]}
    running: dict[str, subprocess.Popen[bytes]] = {}

    def start(name: str) -> None:
        with open(f"{name}.log", "a") as log:
            running[name] = subprocess.Popen([BINARY, *record["nodes"][name].split()], stderr=log)

    def kill(name: str) -> None:
        running[name].kill()
        running.pop(name).wait()

    with take_the_turn_of_a_fixture(record["coordinators"].split(":")[0]):
        try:
            for name in record["nodes"]:
                start(name)
            outcome(*append, *PATIENTLY).must()
            kill("coordinator-0")
            shutil.rmtree("coordinator-0")
            start("coordinator-0")
            outcome("recover", *PATIENTLY).must()
            repeat = outcome(*append, *PATIENTLY)
            return unless(repeat.code == 0, f"the repeat {repeat}")
        finally:
            for name in list(running):
                kill(name)


@case
@known_issue("B1011", "cannot be read")
def holders_from_a_backup_serve_the_files_of_a_leased_version_to_its_successor() -> str | None:
    write("rows/0.parquet", k=range(1000))
    with cluster(2) as nodes:
        nodes.must("load", "t", "rows")
        back_up_stopped(nodes, "w0", "w1")
        assert len(arrow("cat", "t", "--lease=1h", *PATIENTLY, *nodes.flags)) == 1000
        # This gives the file a new name, and adds none.
        nodes.must("sql", "DELETE FROM t WHERE k < 0")
        nodes.kill("w0", "w1")
        restore("w0", "w1")
        nodes.add("w0", "w1")
        rows = until(lambda: nodes.read("t", stall_timeout(3)), patience(6))
        return unless(rows and len(rows) == 1000, "the table cannot be read")


@case
@known_issue("B1012", "was deleted")
def a_holder_from_a_backup_keeps_the_files_that_stayed_when_another_left() -> str | None:
    land(0, 0)
    land(0, 1)
    stayed = Path("w0/input/scans/1.parquet")
    with cluster(2) as nodes:
        nodes.must(*ATTACH)
        back_up_stopped(nodes, "w1")
        os.remove(FIRST)
        nodes.must(*ATTACH)
        nodes.kill("w1")
        stayed.unlink()
        restore("w1")
        assert len(copies_on_w1()) == 2
        nodes.add("w1")
        until(lambda: len(copies_on_w1()) < 2 or nodes.read("scans", stall_timeout(3)))
        rows = nodes.read("scans", stall_timeout(3))
        return unless(rows and len(rows) == 100, "the last copy was deleted")


def copies_on_w1() -> list[str]:
    return [path for path in managed_copies() if path.startswith("w1")]


class EarlierCoordinator(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        """Refuses the caller as a node of protocol 19 does."""
        self.wfile.write(b"LZYJ\0\x13\x01")
        self.rfile.read()


@case
@known_issue("B1013", "worker-format-2")
def a_worker_that_an_earlier_release_refuses_leaves_its_folder_to_that_release() -> str | None:
    subprocess.run(["tar", "-xf", EDITED], check=True)
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), EarlierCoordinator) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster_flags = [f"--coordinators=127.0.0.1:{server.server_address[1]}", "--keys=operator"]
        worker = run("worker", "--listen=127.0.0.1:0", "--data=worker-0", *cluster_flags)
        server.shutdown()
    assert "protocol version 19" in worker.stderr, worker.stderr
    stamps = sorted(path.name for path in Path("worker-0").glob("worker-format-*"))
    return unless(stamps == ["worker-format-1"], f"its folder has {stamps}")


@case
@known_issue("B1014", "there is no table `arrivals`")
def a_repeat_into_delta_reports_its_commit_after_a_recovery_and_a_drop_of_its_input() -> str | None:
    append = ["sql", "FROM arrivals", "--into", TABLE, "--append", "--job-id=night"]
    write("rows/0.parquet", k=range(100))
    with cluster(2, worker_flags=sharing) as nodes:
        nodes.must("load", "arrivals", "rows")
        nodes.must("load", "other", "rows")
        nodes.must(*append)
        nodes.must("drop", "arrivals")
        nodes.must(*append)
        nodes.lose_coordinators()
        nodes.must("recover")
        repeat = nodes.outcome(*append)
        return unless(repeat.code == 0, f"the repeat {repeat}")


@case
@known_issue("B1015", "`t` has 100 rows", is_a_race=True)
def blank_disks_are_asked_about_if_the_late_worker_arrives_during_a_recovery() -> str | None:
    with blank_disks_on_a_backup_from_before_the_first_worker() as nodes:
        awaited(lambda: nodes.outcome("load", "later", "arrivals", "--replace").code == 0)
        wait_until_filled("w1", "w2")
        nodes.kill(*nodes.coordinators)
        for name in nodes.coordinators:
            shutil.rmtree(f"{name}/data")
            os.remove(f"{name}.log")
            nodes.start(name, env=preloading("faults.c", SYNC_MICROS=150_000))
        logs = [Path(f"{name}.log") for name in nodes.coordinators]
        recovery = nodes.begin("recover", "--json", "--stall-timeout=15s")
        awaited(
            lambda: recovery.poll() is not None or any("leads" in it.read_text() for it in logs)
        )
        nodes.start("w0")
        first = end(recovery)
        rows = {it["name"]: it["rows"] for it in first.get("tables", [])}
        if first.code == 0 and "t" in rows:
            return f"recover {first}, and `t` has {rows['t']} rows"
        if first.get("error_kind") != "choice_needed":
            raise Missed(f"the worker has not come in time: recover {first}")
        return None
