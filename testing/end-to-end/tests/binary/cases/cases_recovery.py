"""What `recover` brings back after the coordinators' disks are lost, and what a repeated job does afterwards."""

import json
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from cases_control import restore
from cases_lake import bucket
from cases_other_writers import TABLE, sharing
from rig import (
    BINARY,
    Missed,
    Nodes,
    awaited,
    case,
    cluster,
    end,
    outcome,
    preloading,
    stall_timeout,
    unless,
    until,
    write,
)


def manifests(worker: str = "w?") -> set[Path]:
    return set(Path().glob(f"{worker}/data/store/*/manifest.json"))


def knows_of(nodes: Nodes, worker: str, other: str) -> bool:
    return nodes.address(other).encode() in Path(worker, "data/workers.lazyjoin").read_bytes()


@contextmanager
def table_on_a_worker_that_is_down(
    coordinators: int = 1, at_first: Callable[[Nodes], object] = id
) -> Iterator[Nodes]:
    """Of three workers w0 is down. It has the 100 rows of `t`, and the 10 of `arrivals`."""
    write("old/0.parquet", k=range(100))
    write("arrivals/0.parquet", k=range(1000, 1010))
    with cluster(0, coordinators) as nodes:
        at_first(nodes)
        nodes.add("w0", "w1")
        nodes.must("load", "t", "old")
        nodes.must("load", "arrivals", "arrivals")
        awaited(lambda: len(manifests("w0")) == 2)
        nodes.add("w2")
        awaited(lambda: knows_of(nodes, "w0", "w2"))
        nodes.take_down("w0")
        yield nodes


def recover_from_that_worker_alone(nodes: Nodes) -> None:
    """This brings back the old `t`. The two others then return, so the cluster asks for another recovery."""
    nodes.kill("w1", "w2")
    nodes.lose_coordinators()
    nodes.start("w0")
    lost = f"--accept-lost-disk={nodes.address('w1')},{nodes.address('w2')}"
    awaited(lambda: nodes.outcome("recover", lost, "--stall-timeout=5s").get("tables"))
    nodes.add("w1", "w2")
    awaited(lambda: nodes.tables()["t"]["rows"] == 100)


def undoes_the_delete(nodes: Nodes) -> str | None:
    """Only disks that are gone knew that half of `t` was deleted, so `recover` must ask."""
    recovery = nodes.outcome("recover", "--stall-timeout=15s")
    if recovery.code and recovery.get("error_kind") != "choice_needed":
        raise Missed(f"recover has not got as far as the disks: it {recovery}")
    rows = None if recovery.code else nodes.tables()["t"]["rows"]
    return unless(recovery.code, f"recover {recovery}, and `t` has {rows} rows")


@case
def an_append_during_a_second_recovery_keeps_the_rows_of_its_table() -> str | None:
    with table_on_a_worker_that_is_down() as nodes:
        write("new/0.parquet", k=range(200))
        nodes.must("load", "t", "new", "--replace")
        # To restore these takes the time in which the append can come.
        for number in range(20):
            nodes.must("load", f"other{number}", "old")
        recover_from_that_worker_alone(nodes)
        recovery = nodes.begin("recover", "--json")
        while recovery.poll() is None and nodes.outcome("describe", "t").code == 0:
            pass
        append = nodes.outcome("sql", "FROM arrivals", "--into=t", "--append")
        end(recovery)
        rows = nodes.tables()["t"]["rows"]
        return unless(rows >= 100, f"the append {append}, and `t` has {rows} rows")


@case
def a_table_that_is_dropped_between_two_recoveries_stays_away() -> str | None:
    with table_on_a_worker_that_is_down() as nodes:
        nodes.must("sql", "INSERT INTO t VALUES (100)")
        recover_from_that_worker_alone(nodes)
        nodes.must("drop", "t")
        recovery = nodes.outcome("recover")
        return unless("t" not in nodes.tables(), f"recover {recovery}, and `t` is back")


@case
def a_delete_that_is_called_committed_after_two_recoveries_has_taken_effect() -> str | None:
    delete = ["sql", "DELETE FROM t WHERE k < 10", "--job-id=erase"]
    with table_on_a_worker_that_is_down() as nodes:
        nodes.must(*delete)
        recover_from_that_worker_alone(nodes)
        nodes.outcome("sql", "INSERT INTO t VALUES (1000)")
        nodes.outcome("recover")
        repeat = nodes.outcome(*delete)
        back = sum(key < 10 for key in nodes.read("t")["k"].to_pylist())
        return unless(repeat.code or not back, f"the repeat {repeat}, with {back} deleted rows")


@case
def a_drop_is_not_forgotten_by_disks_that_are_too_new_to_know_of_it() -> str | None:
    with table_on_a_worker_that_is_down() as nodes:
        nodes.must("drop", "t")
        nodes.kill("w1", "w2")
        for name in "w1", "w2":
            shutil.rmtree(f"{name}/data")
            nodes.start(name, env=preloading("faults.c", HUNG_NAME="records-receipt"))
        awaited(lambda: len(list(Path().glob("w[12]/data/workers.lazyjoin"))) == 2)
        until(lambda: not list(Path().glob("w[12]/data/blank.lazyjoin")), 60)
        nodes.kill("w1", "w2")
        nodes.lose_coordinators()
        for name in "w0", "w1", "w2":
            nodes.start(name)
        recovery = nodes.outcome("recover")
        if recovery.code:
            return unless(recovery.get("error_kind") == "choice_needed", f"recover {recovery}")
        return unless("t" not in nodes.tables(), "`t` is back")


@case
def an_append_runs_once_after_many_other_jobs_and_a_change_of_all_workers() -> str | None:
    append = ["sql", "FROM arrivals", "--into=t", "--append", "--job-id"]
    write("rows/0.parquet", k=range(100))
    with cluster(2) as nodes, ThreadPoolExecutor(20) as pool:
        nodes.must("load", "arrivals", "rows")
        nodes.must(*append, "monday")
        nodes.must(*append, "tuesday")

        def replace(table: int) -> None:
            for _ in range(506):
                nodes.must("load", f"busy{table}", "rows", "--replace")

        list(pool.map(replace, range(20)))
        nodes.add("w2", "w3")
        nodes.must("retire", nodes.address("w0"), nodes.address("w1"))
        nodes.kill("w0", "w1")
        nodes.must("load", "later", "rows")
        nodes.lose_coordinators()
        nodes.must("recover")
        repeat, rows = nodes.outcome(*append, "monday"), nodes.tables()["t"]["rows"]
        return unless(rows == 200, f"the repeat {repeat}, and `t` has {rows} rows")


def take_the_turn_of_a_fixture(host: str) -> socket.socket:
    """Its catalog has fixed addresses, which `upgrading.rs` shares by this port."""
    while True:
        with suppress(OSError):
            return socket.create_server((host, 7399))
        time.sleep(0.1)


@case
def a_job_that_was_run_again_after_an_upgrade_stays_committed_through_a_restore() -> str | None:
    archive = Path(__file__).parents[2] / "fixtures/stopped/c19fc0fc-killed.tar.xz"
    subprocess.run(["tar", "-xf", archive], check=True)
    record = json.loads(Path("cluster.json").read_text())
    coordinators = [name for name in record["nodes"] if name.startswith("coordinator")]
    running: dict[str, subprocess.Popen[bytes]] = {}
    with bucket() as lake, take_the_turn_of_a_fixture(record["coordinators"].split(":")[0]):
        os.environ |= lake.env
        os.environ |= {"LAZYJOIN_KEYS": "operator", "LAZYJOIN_COORDINATORS": record["coordinators"]}

        def start() -> None:
            for name in record["nodes"].keys() - running:
                with open(f"{name}.log", "a") as log:
                    words = record["nodes"][name].split()
                    running[name] = subprocess.Popen([BINARY, *words], stderr=log)

        def kill(*names: str) -> None:
            for name in names:
                running[name].kill()
                running.pop(name).wait()

        try:
            start()
            awaited(lambda: outcome("job", "joining").get("error_kind") == "upgraded")
            kill(*coordinators)
            for name in coordinators:
                shutil.copytree(name, f"{name}.backup")
            start()
            outcome(*record["jobs"]["joining"]["line"].split(), "--job-id=joining").must()
            kill(*coordinators)
            for name in coordinators:
                shutil.rmtree(name)
                os.rename(f"{name}.backup", name)
            start()
            awaited(lambda: "recover" in outcome("tables").error)
            outcome("recover").must()
            state = outcome("job", "joining")["state"]
            return unless(state == "committed", f"the job committed, and its state is {state}")
        finally:
            kill(*list(running))


@case
def a_repeat_after_a_recovery_reports_what_its_job_did() -> str | None:
    jobs = [
        ["sql", "SELECT -1::BIGINT AS k", "--into=t", "--append", "--job-id=first"],
        ["sql", "SELECT -2::BIGINT AS k", "--into=t", "--append", "--job-id=second"],
        ["sql", "DELETE FROM u WHERE k < 7", "--job-id=erase"],
    ]
    write("rows/0.parquet", k=range(100))
    with cluster(3) as nodes:

        def reports() -> list[tuple[object, ...]]:
            ends = [nodes.outcome(*job) for job in jobs]
            return [(it.code, it.get("rows"), it.get("changed_rows")) for it in ends]

        nodes.must("load", "t", "rows")
        nodes.must("load", "u", "rows")
        before = reports()
        nodes.lose_coordinators()
        nodes.must("recover")
        after = reports()
        return unless(after == before, f"a repeat gave {after} for {before}")


@case
def a_recovery_finds_an_attached_file_that_has_moved() -> str | None:
    """Chance decides which of a table's manifests is believed, so there are several tables."""
    tables = [f"scans{number}" for number in range(6)]
    for number in range(4):
        write(f"w{number}/input/scans/{number}.parquet", k=range(100))
    with cluster(4) as nodes:
        for table in tables:
            nodes.must("attach", table, "scans", "--min-copies=1")
        for name in "w1", "w2":
            shutil.copy("w0/input/scans/0.parquet", f"{name}/input/scans")
        nodes.must("scrub")
        awaited(lambda: all(len(nodes.holders(table)[0]) == 3 for table in tables))
        nodes.must("retire", nodes.address("w0"))
        nodes.kill("w0")
        nodes.must("load", "later", "w1/input/scans")
        nodes.lose_coordinators()
        recovery = nodes.outcome("recover")
        if recovery.code:
            return f"recover {recovery}"
        return unless(
            all(len(nodes.read(it) or []) == 400 for it in tables), "a table cannot be read"
        )


@case
def a_recovery_finds_the_copies_of_an_attached_file_that_were_made_after_its_attach() -> str | None:
    for number in range(2):
        write(f"w{number}/input/scans/{number}.parquet", k=range(100))
    with cluster(3) as nodes:
        nodes.must("attach", "scans", "scans", "--min-copies=1")
        shutil.move("w0/input/scans/0.parquet", "w1/input/scans")
        nodes.must("scrub")
        awaited(lambda: "w1" in nodes.holders("scans")[0])
        nodes.lose_coordinators()
        nodes.must("recover")
        awaited(lambda: "w1" in nodes.holders("scans")[0])
        return unless(len(nodes.read("scans") or []) == 200, "the table cannot be read")


@case
def of_two_opposite_choices_at_once_only_one_succeeds() -> str | None:
    write("old/0.parquet", k=range(100))
    write("new/0.parquet", k=range(200))
    with cluster(3, env=preloading("faults.c", SYNC_MICROS=100_000)) as nodes:
        nodes.must("load", "t", "old")
        awaited(lambda: len(manifests()) == 3)
        load = nodes.begin("load", "t", "new", "--replace")
        while len(manifests()) == 3 and load.poll() is None:
            time.sleep(0.001)
        nodes.kill("c0")
        load.kill()
        nodes.lose_coordinators()
        if not (disputes := nodes.outcome("recover").get("disputes")):
            raise Missed("the coordinator did not stop in the middle of the commit")
        versions = [it["version"] for it in disputes[0]["versions"]]
        choices = [nodes.begin("recover", "--choose", it, "--json") for it in versions]
        codes = [end(it).code for it in choices]
        if all(codes):
            raise Missed(f"the choices exited {codes}")
        return unless(any(codes), f"both choices exited 0, and left {list(nodes.tables())}")


@case
def a_recovery_does_not_wait_for_a_worker_that_has_retired() -> str | None:
    write("rows/0.parquet", k=range(100))
    with cluster(4) as nodes:
        nodes.must("load", "t", "rows")
        nodes.must("retire", nodes.address("w3"))
        nodes.kill("w3")
        awaited(lambda: not any(knows_of(nodes, name, "w3") for name in nodes.workers[:3]))
        nodes.lose_coordinators()
        recovery = nodes.outcome("recover", stall_timeout(15))
        return unless(recovery.code == 0, f"recover {recovery}")


@case
def an_ephemeral_worker_does_not_pass_for_the_lost_one_whose_address_it_has() -> str | None:
    with table_on_a_worker_that_is_down() as nodes:
        nodes.must("sql", "DELETE FROM t WHERE k < 50")
        nodes.kill("c0", "w1", "w2")
        for name in "w1", "w2":
            shutil.rmtree(f"{name}/data")
            words = ["worker", "--ephemeral", "--listen", nodes.address(name), "--memory=128MiB"]
            nodes.processes[name] = nodes.begin(*words, f"--data={name}/data")
        nodes.lose_coordinators()
        nodes.start("w0")
        return undoes_the_delete(nodes)


@contextmanager
def blank_disks_on_a_backup_from_before_the_first_worker() -> Iterator[Nodes]:
    """Only w0 has its own disk, and it is down. It has missed the deletion of half of `t`."""

    def back_up(nodes: Nodes) -> None:
        nodes.kill(*nodes.coordinators)
        for name in nodes.coordinators:
            shutil.copytree(f"{name}/data", f"{name}/backup")
            nodes.start(name)

    with table_on_a_worker_that_is_down(coordinators=3, at_first=back_up) as nodes:
        nodes.must("sql", "DELETE FROM t WHERE k < 50")
        nodes.kill(*nodes.processes)
        restore(*nodes.coordinators)
        for name in nodes.coordinators:
            nodes.start(name)
        for name in "w1", "w2":
            shutil.rmtree(f"{name}/data")
        nodes.add("w1", "w2")
        yield nodes


@case
def a_backup_from_before_the_first_worker_does_not_hide_blank_disks() -> str | None:
    with blank_disks_on_a_backup_from_before_the_first_worker() as nodes:
        nodes.start("w0")
        awaited(lambda: "recover" in nodes.outcome("tables").error)
        return undoes_the_delete(nodes)


@case
def a_late_worker_stops_a_restored_cluster_that_has_restarted_since() -> str | None:
    with blank_disks_on_a_backup_from_before_the_first_worker() as nodes:
        # Its commit shows that the new disks are witnesses.
        awaited(lambda: nodes.outcome("load", "later", "arrivals", "--replace").code == 0)
        nodes.kill(*nodes.coordinators)
        for name in nodes.coordinators:
            nodes.start(name)
        nodes.wait_until_seen("up", "w1", "w2")
        nodes.start("w0")

        def has_stopped() -> bool:
            return "recover" in nodes.outcome("tables").error

        late = nodes.address("w0")
        awaited(lambda: has_stopped() or late in str(nodes.outcome("status").get("workers")))
        return undoes_the_delete(nodes) if has_stopped() else "the cluster serves on"


def wait_until_filled(*workers: str) -> None:
    awaited(lambda: not any(Path(it, "data/blank.lazyjoin").exists() for it in workers))


@case
def blank_disks_on_an_early_backup_are_asked_about_though_its_coordinators_are_lost() -> str | None:
    with blank_disks_on_a_backup_from_before_the_first_worker() as nodes:
        wait_until_filled("w1", "w2")
        nodes.kill(*nodes.coordinators)
        nodes.start("w0")
        nodes.lose_coordinators()
        return undoes_the_delete(nodes)


@case
def an_early_backup_stays_disproved_when_its_coordinators_are_lost() -> str | None:
    with blank_disks_on_a_backup_from_before_the_first_worker() as nodes:
        wait_until_filled("w1", "w2")
        nodes.start("w0")
        awaited(lambda: list(Path().glob("w0/data/recovered/*-disproved")))
        nodes.lose_coordinators()
        if problem := undoes_the_delete(nodes):
            return problem
        # Disks that are filled once the operator has decided are as good as any.
        nodes.must("recover", f"--accept-lost-disk={nodes.address('w1')},{nodes.address('w2')}")
        nodes.add("w3")
        wait_until_filled("w3")
        nodes.lose_coordinators()
        recovery = nodes.outcome("recover")
        return unless(recovery.code == 0, f"the next recover {recovery}")


@case
def a_late_worker_stops_a_restored_cluster_that_has_been_recovered_without_it() -> str | None:
    with blank_disks_on_a_backup_from_before_the_first_worker() as nodes:
        awaited(lambda: nodes.outcome("load", "later", "arrivals", "--replace").code == 0)
        wait_until_filled("w1", "w2")
        nodes.lose_coordinators()
        nodes.must("recover")
        nodes.start("w0")
        late = nodes.address("w0")
        awaited(
            lambda: (
                "recover" in nodes.outcome("tables").error
                or late in str(nodes.outcome("status").get("workers"))
            )
        )
        return undoes_the_delete(nodes)


@case
def a_repeat_into_delta_reports_its_commit_after_a_recovery_and_a_change_of_input() -> str | None:
    append = ["sql", "FROM arrivals", "--into", TABLE, "--append", "--job-id=night"]
    write("rows/0.parquet", k=range(100))
    with cluster(2, worker_flags=sharing) as nodes:
        nodes.must("load", "arrivals", "rows")
        nodes.must(*append)
        nodes.must("sql", "INSERT INTO arrivals VALUES (100)")
        nodes.lose_coordinators()
        nodes.must("recover")
        repeat = nodes.outcome(*append)
        if repeat.code or "does not reflect" not in str(repeat["warnings"]):
            return f"the repeat {repeat}"
        other = nodes.outcome("sql", "FROM arrivals WHERE k > 5", *append[2:])
        return unless(other.code == 2, f"another statement under its id {other}")


def loses_files_with_their_old_names(*others: str) -> str | None:
    """Two workers are all that have `t`, and go back to a backup. The table has been edited since."""
    write("rows/0.parquet", k=range(1000))
    with cluster(2) as nodes:
        nodes.must("load", "t", "rows")
        nodes.add("w2", "w3", "w4")
        restored = [*nodes.holders("t")[0], *others]
        nodes.kill(*restored)
        for name in restored:
            shutil.copytree(f"{name}/data", f"{name}/backup")
            nodes.start(name)
        nodes.wait_for(5)
        # This gives the file a new name, and adds none.
        nodes.must("sql", "DELETE FROM t WHERE k < 0")
        nodes.kill(*restored)
        restore(*restored)
        for name in restored:
            nodes.start(name)
        if others and (recovery := nodes.outcome("recover", "--delete-leftovers")).code:
            return f"recover {recovery}"
        rows = until(lambda: nodes.read("t", stall_timeout(5)))
        return unless(rows and len(rows) == 1000, "the table cannot be read")


@case
def holders_from_a_backup_keep_the_files_that_an_edit_has_renamed() -> str | None:
    return loses_files_with_their_old_names()


@case
def a_recovery_finds_the_files_that_an_edit_has_renamed_on_holders_from_a_backup() -> str | None:
    return loses_files_with_their_old_names("c0")
