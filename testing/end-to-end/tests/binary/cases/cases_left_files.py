"""The files that have left a replicated table, beside clocks, full disks and readers."""

import os
import re
import shutil
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from glob import glob
from pathlib import Path

import pyarrow.parquet as pq
from cases_attaching import ATTACH, FIRST, land
from cases_control import copies_of
from cases_disks import disk, on_a_disk
from cases_standbys import movable_clock
from rig import PATIENTLY, Missed, Nodes, arrow, awaited, case, cluster, unless, until, write

DAY = 24 * 3600


def expire_first(nodes: Nodes) -> str:
    """Returns the table that has it now."""
    os.remove(FIRST)
    return str(nodes.must(*ATTACH)["left"]["kept"]["table"])


def managed_copies() -> list[str]:
    return glob("w*/data/store/*/*.parquet")


@case
def the_files_that_left_a_table_go_after_seven_days_and_no_sooner() -> str | None:
    land(0, 0)
    land(0, 1)
    clock = movable_clock()
    with cluster(2, env=clock) as nodes:

        def restart_after(seconds: int) -> None:
            nodes.kill("c0")
            Path("offset").write_bytes(struct.pack("q", seconds))
            nodes.start("c0", env=clock)
            nodes.wait_for(2)

        nodes.must(*ATTACH)
        kept = expire_first(nodes)
        nodes.kill(*nodes.workers)
        for name in nodes.workers:
            nodes.start(name)
        restart_after(7 * DAY - 3600)
        awaited(lambda: not nodes.must("status")["short"])
        nodes.must(*ATTACH)
        if nodes.read(kept) is None:
            return "the file has gone an hour early"
        restart_after(7 * DAY + 1)
        awaited(lambda: list(nodes.tables()) == ["scans"] and len(managed_copies()) == 1)
        return unless(nodes.read("scans"), "the table itself cannot be read")


@case
def an_attach_that_lacks_room_names_the_drop_that_makes_some() -> str | None:
    land(0, 0)
    land(0, 1)
    with cluster(2) as nodes:
        nodes.kill("w1")
        on_a_disk(nodes, "w1")
        nodes.must(*ATTACH)
        kept = expire_first(nodes)
        land(0, 2)
        disk("w1").set_health("full")
        attach = nodes.outcome(*ATTACH, "--stall-timeout=5s")
        if attach.code == 1 and "has no second copy" not in attach["error"]:
            raise Missed(f"the attach has not got as far as its copies: {attach}")
        if attach.code != 1 or re.findall(r"`lazyjoin drop (\S+)`", attach["error"]) != [kept]:
            return f"the attach {attach}"
        if nodes.read(kept) is None:
            return "the file that had left has given way"
        nodes.must("drop", kept)
        awaited(lambda: len(managed_copies()) == 1)
        return None


@contextmanager
def with_a_former_owner() -> Iterator[Nodes]:
    """Both workers have had file 0, and w0 now has only its managed copy."""
    for worker, name in [(0, 0), (1, 0), (0, 1)]:
        land(worker, name)
    with cluster(2) as nodes:
        nodes.must(*ATTACH)
        os.remove(FIRST)
        nodes.must("scrub")
        awaited(lambda: {"w0"} == copies_of("w1/input/scans/0.parquet", nodes.workers).keys())
        awaited(lambda: not nodes.must("status")["short"])
        yield nodes


@case
def accepted_deletions_do_not_accept_a_backup_on_another_worker() -> str | None:
    second = "w1/input/scans/0.parquet"
    with with_a_former_owner() as nodes:
        nodes.kill("w1")
        os.rename("w1/input", "broken")
        write(second, k=[-1])
        os.utime(second, (0, 0))
        nodes.add("w1")
        attach = nodes.outcome(*ATTACH, "--accept-deletions", nodes.address("w0"))
        if attach.code == 0:
            return f"the attach took the backup, and {attach}"
        return unless("has changed" in attach["error"], f"the attach {attach}")


@case
def an_attach_of_a_url_keeps_the_files_that_it_takes_out() -> str | None:
    land(0, 0)
    write("lake/new/0.parquet", k=[1])
    lake = Path("lake").absolute()
    with cluster(2, worker_flags=lambda name: ["--shared", lake]) as nodes:
        nodes.must(*ATTACH)
        attached = pq.read_table(FIRST)
        os.remove(FIRST)
        left = nodes.must("attach", "scans", f"file://{lake}/new/", "--replace").get("left")
        return unless(left and nodes.read(left["kept"]["table"]) == attached, "nothing is kept")


@case
def accepted_deletions_say_so_if_a_lease_keeps_their_copies() -> str | None:
    land(0, 0)
    land(0, 1)
    with cluster(2) as nodes:
        nodes.must(*ATTACH)
        arrow("cat", "scans", "--lease=10m", *nodes.flags)
        os.remove(FIRST)
        attach = nodes.must(*ATTACH, "--accept-deletions", nodes.address("w0"))
        is_told = any("a lease" in it and "erased only" in it for it in attach["warnings"])
        return unless(is_told, "the attach says nothing of the lease")


def put_on(workers: list[str], number: int, nodes: Nodes) -> None:
    """Gives them the user's copy of a file from the folder `saved`."""
    for name in workers:
        os.makedirs(f"{name}/input/scans", exist_ok=True)
        shutil.copy(f"saved/{number}.parquet", "staged")
        os.rename("staged", f"{name}/input/scans/{number}.parquet")
    nodes.must("scrub")


def expire_first_under_a_lease(nodes: Nodes) -> None:
    shutil.copytree("w0/input/scans", "saved")
    nodes.must(*ATTACH)
    arrow("cat", "scans", "--lease=1h", *nodes.flags)
    expire_first(nodes)


@case
def a_retirement_moves_a_file_that_has_left_though_the_user_has_put_it_back() -> str | None:
    land(0, 0)
    land(0, 1)
    with cluster(4) as nodes:
        expire_first_under_a_lease(nodes)
        holder = next(iter(awaited(lambda: copies_of("saved/0.parquet", nodes.workers))))
        others = [name for name in nodes.workers if name != holder]
        put_on(others, 0, nodes)
        awaited(lambda: Path("c0.log").read_text().count("attached files are found") >= 2)
        nodes.must("retire", nodes.address(holder), *PATIENTLY)
        count = len(copies_of("saved/0.parquet", others))
        return unless(count >= 2, f"retire has left {count} managed copies")


@case
def no_trim_takes_a_file_that_has_left_though_the_user_has_put_it_back() -> str | None:
    """File 1 stays in the table, so the loss of its managed copy shows that the trims have run."""
    land(0, 0)
    land(0, 1)
    with cluster(4) as nodes:
        expire_first_under_a_lease(nodes)
        for number in (0, 1):
            put_on(nodes.workers, number, nodes)
        awaited(lambda: not copies_of("saved/1.parquet", nodes.workers))
        is_whole = until(lambda: len(copies_of("saved/0.parquet", nodes.workers)) == 2)
        return unless(is_whole, "the file that has left lacks its two managed copies")


@case
def a_rewritten_file_is_kept_unless_all_its_owners_are_named() -> str | None:
    with with_a_former_owner() as nodes:
        land(1, 0, rows=200)
        left = nodes.must(*ATTACH, "--accept-deletions", nodes.address("w1"))["left"]
        return unless(left["kept"], "one owner's word has erased it")


@contextmanager
def sharing_an_input() -> Iterator[Nodes]:
    for number in range(3):
        land(0, number)
    with cluster(3, worker_flags=lambda _: ["--input", "w0/input"]) as nodes:
        nodes.must(*ATTACH)
        yield nodes


def write_anew_without_first(nodes: Nodes) -> None:
    """As a restore that has not ended would."""
    nodes.take_down(*nodes.workers)
    os.rename("w0/input/scans", "earlier")
    shutil.copytree("earlier", "w0/input/scans")
    os.remove(FIRST)
    nodes.add(*nodes.workers)


@case
def one_workers_accepted_deletions_speak_for_a_shared_input() -> str | None:
    with sharing_an_input() as nodes:
        write_anew_without_first(nodes)
        for name in nodes.workers[:2]:
            attach = nodes.outcome(*ATTACH, "--accept-deletions", nodes.address(name))
            if attach.code or attach["left"] != {"files": 1, "kept": None} or attach["warnings"]:
                return f"the attach that names {name} {attach}, with {dict(attach)}"
            land(0, 1, rows=200)
        awaited(lambda: not copies_of("earlier/0.parquet", nodes.workers))
        return None


@case
def a_refusal_names_every_owner_of_the_file_that_it_doubts() -> str | None:
    with sharing_an_input() as nodes:
        write_anew_without_first(nodes)
        refused = nodes.outcome(*ATTACH)
        named = re.findall(r"--accept-input (\S+)", refused.error)
        if not named or set(named[0].split(",")) != set(map(nodes.address, nodes.workers)):
            return f"the attach {refused}"
        rows = nodes.must(*ATTACH, "--accept-input", named[0])["rows"]
        return unless(rows == 300, f"the table has {rows} rows")
