"""Attached tables, their managed copies, and the nightly attach while workers and files come and go."""

import os
import random
import shutil
import stat
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cases_control import copies_of
from rig import (
    PATIENTLY,
    Missed,
    Nodes,
    awaited,
    case,
    cluster,
    end,
    known_issue,
    patience,
    preloading,
    stall_timeout,
    unless,
    until,
    write,
)

ATTACH = ["attach", "scans", "scans", "--replicate", "--replace"]
FIRST = "w0/input/scans/0.parquet"
# The leader has each folder listed every 30 s.
LISTING_SECONDS = 40


def land(worker: int, name: object, rows: int = 100) -> None:
    noise = random.Random(str(name))
    write(f"w{worker}/input/scans/{name}.parquet", k=[noise.getrandbits(62) for _ in range(rows)])


@contextmanager
def replicated(folder: str = "") -> Iterator[Nodes]:
    """Each of four workers owns two files of `scans`."""
    for number in range(8):
        land(number % 4, f"{folder}{number}")
    with cluster(4) as nodes:
        nodes.must(*ATTACH)
        yield nodes


def has_two_managed_copies(path: str, nodes: Nodes) -> bool:
    """The holders would not show a lost file for long, since its owner may be given the second copy."""
    return len(copies_of(path, nodes.workers)) >= 2


def let_the_times_of_files_settle() -> None:
    """A worker does not trust the times of a file that has just been written."""
    time.sleep(3)


@case
def a_managed_copy_counts_only_once_it_has_been_read_back() -> str | None:
    land(0, 0)
    with cluster(2, env=preloading("faults.c", SPOILED_FILES=1)) as nodes:
        nodes.must(*ATTACH)
        return unless(copies_of(FIRST, ["w1"]), "the attach exited 0 with no sound managed copy")


@case
def a_managed_copy_is_the_source_when_the_owners_file_cannot_be_read() -> str | None:
    land(0, 0, rows=50_000)
    os.chmod(FIRST, 0o644 | stat.S_ISVTX)
    with cluster(4) as nodes:
        let_the_times_of_files_settle()
        nodes.must(*ATTACH)
        keeper = min(nodes.holders("scans")[0] - {"w0"})
        nodes.kill("w0")
        nodes.add("w0", env=preloading("../bad_sector.c"))
        retirement = nodes.outcome("retire", nodes.address(keeper), stall_timeout(30))
        if retirement.code:
            return f"retire {retirement}"
        left = copies_of(FIRST, set(nodes.workers) - {keeper})
        return unless(len(left) >= 2, f"retire {retirement}, and only {list(left)} have copies")


@case
def the_deletion_of_a_file_is_noticed_beside_a_stray_one() -> str | None:
    with replicated() as nodes:
        Path("w0/input/scans/today.csv").write_text("k\n1\n")
        os.rename(FIRST, "away.parquet")
        nodes.must("scrub")
        is_noticed = until(
            lambda: has_two_managed_copies("away.parquet", nodes), patience(LISTING_SECONDS)
        )
        return unless(is_noticed, "the deleted file still counts as one of two copies")


@case
def a_name_that_vanishes_during_a_listing_costs_no_other_file_its_copy() -> str | None:
    """To a listing, a link to nothing is a file that went just after its name was read."""
    with replicated() as nodes:
        os.symlink("nothing", "w0/input/scans/gone.parquet")
        # The loss of this file shows that the folder has been searched.
        os.rename(FIRST, "away.parquet")
        awaited(lambda: has_two_managed_copies("away.parquet", nodes))

        def is_struck() -> bool:
            return "w0" not in nodes.holders("scans")[4] or has_two_managed_copies(
                "w0/input/scans/4.parquet", nodes
            )

        return unless(not until(is_struck, 3), "both of w0's copies were struck")


@case
def a_folder_that_changes_the_type_of_its_column_is_attached_beside_kept_files() -> str | None:
    with replicated("month=12/") as nodes:
        nodes.must("retire", nodes.address("w0"))
        land(1, "month=01/8")
        january = nodes.outcome(*ATTACH)
        return unless(january.get("rows") == 900, f"the attach {january}")


@case
def a_worker_that_missed_the_attach_of_a_glob_finds_its_copies() -> str | None:
    for worker in range(3):
        land(worker, 0)
        land(worker, 1)
        Path(f"w{worker}/input/scans/rejects.csv").write_text("k\n1\n")
    with cluster(3) as nodes:
        nodes.take_down("w0")
        nodes.must("attach", "scans", "scans/**/*.parquet", "--min-copies=2")
        nodes.add("w0")
        nodes.must("scrub")
        is_found = until(lambda: "w0" in nodes.holders("scans")[0], patience(15))
        return unless(is_found, "w0's copy was never found")


@case
def a_file_that_comes_back_is_found_while_its_managed_copy_is_down() -> str | None:
    with replicated() as nodes:
        nodes.kill(*nodes.holders("scans")[0] - {"w0"})
        os.rename(FIRST, "away.parquet")
        nodes.must("scrub")
        awaited(lambda: "w0" not in nodes.holders("scans")[0])
        os.rename("away.parquet", FIRST)
        is_found = until(lambda: "w0" in nodes.holders("scans")[0], patience(LISTING_SECONDS))
        return unless(is_found, "w0's file is back, and was never found")


@case
def a_repeat_of_an_attach_succeeds_while_an_owner_is_down() -> str | None:
    night = [*ATTACH, "--allow-absent-workers", "--job-id=night"]
    with replicated() as nodes:
        nodes.take_down("w0")
        nodes.must(*night)
        repeat = nodes.outcome(*night)
        return unless(repeat.code == 0, f"the repeat {repeat}")


@case
def attaches_that_overlap_find_the_copies_of_kept_files() -> str | None:
    with replicated() as nodes:
        nodes.must("retire", nodes.address("w0"))
        for number in range(15):
            attaches = []
            for _ in range(3):
                attaches.append(nodes.begin(*ATTACH, "--stall-timeout=20s", "--json"))
                time.sleep(number * 0.003)
            for attach in list(map(end, attaches)):
                if "managed copies" in attach.error:
                    return f"an attach {attach}"
    return None


@case
def an_old_file_may_expire_on_the_machine_that_took_over_its_folder() -> str | None:
    with replicated() as nodes:
        Path("w4/input/scans").mkdir(parents=True)
        for name in "0.parquet", "4.parquet":
            shutil.copy2(f"w0/input/scans/{name}", "w4/input/scans")
            time.sleep(0.1)
        nodes.add("w4")
        awaited(lambda: all("w4" in holders for holders in nodes.holders("scans")[::4]))
        nodes.must("retire", nodes.address("w0"))
        os.remove("w4/input/scans/0.parquet")
        night = nodes.outcome(*ATTACH)
        return unless(night.get("rows") == 700, f"the attach {night}")


@case
def a_new_worker_is_not_taken_for_an_owner_that_retired_during_an_attach() -> str | None:
    for number in range(8):
        land(number % 4, number)
    with cluster(4, env=preloading("../slow_name.c", SLOW_NAME=os.getcwd())) as nodes:
        nodes.must(*ATTACH)
        nodes.take_down("w0")
        awaited(lambda: all(len(it - {"w0"}) > 1 for it in nodes.holders("scans")))
        land(1, 8)
        Path("held").touch()
        Path("armed").touch()
        attach = nodes.begin(*ATTACH, "--allow-absent-workers", "--json")
        awaited(lambda: not Path("armed").exists())
        nodes.must("retire", nodes.address("w0"))
        if attach.poll() is not None:
            end(attach).must()
            raise Missed("the attach ended before the retirement")
        os.remove("held")
        end(attach).must()
        land(4, 9)
        nodes.add("w4")
        night = nodes.outcome(*ATTACH)
        return unless(night.get("rows") == 1000, f"the next attach {night}")


@case
def a_file_that_a_join_found_changed_is_read_again_after_a_restart() -> str | None:
    """Its bytes change and its times do not, as after a write to mapped memory."""
    attach = ["attach", "scans", "scans", "--replace", "--min-copies=1"]
    join = ["sql", "SELECT sum(k % 7) AS s FROM scans", "--into=out", "--replace"]
    land(0, 0, rows=20_000)
    os.mkdir("markers")
    misreading = preloading("../misread.c", MISREAD_MARKERS=os.path.abspath("markers"))
    with cluster(2) as nodes:
        nodes.kill("w0")
        nodes.add("w0", env=misreading)
        let_the_times_of_files_settle()
        nodes.must(*attach)
        about = os.stat(FIRST)
        os.mkdir(f"markers/misread-{about.st_ino}-{about.st_mtime_ns % 10**9}")
        awaited(
            lambda: nodes.outcome(*join, "--stall-timeout=5s").get("error_kind") == "file_changed"
        )
        nodes.take_down("w0")
        nodes.add("w0", env=misreading)
        nodes.must(*attach)
        again = nodes.outcome(*join)
        return unless(again.code == 0, f"the next join {again}")


@case
def files_move_to_new_workers_while_a_dead_one_is_not_retired() -> str | None:
    for number in range(30):
        write(f"rows/{number}.parquet", pad=[random.randbytes(1000) for _ in range(1000)])
    with cluster(2) as nodes:

        def stored_mib() -> list[int]:
            workers = nodes.must("status")["workers"]
            return sorted(it["stored_bytes"] >> 20 for it in workers if it["state"] == "up")

        nodes.must("load", "t", "rows")
        nodes.take_down("w0")
        nodes.add("w2", "w3", "w4")
        awaited(lambda: all(len(it - {"w0"}) > 1 for it in nodes.holders("t")))
        is_even = until(lambda: (it := stored_mib())[-1] - it[0] <= 6, patience(30))
        return unless(is_even, f"the workers store {stored_mib()} MiB")


@case
def a_change_of_mode_does_not_let_rot_pass_for_a_rewrite() -> str | None:
    land(0, 0, rows=1000)
    with cluster(2, env=preloading("../decay.c", DECAY_MARKERS=os.getcwd())) as nodes:
        nodes.must(*ATTACH)
        about = os.stat(FIRST)
        os.mkdir(f"rotten-{about.st_ino}-{about.st_mtime_ns % 10**9}")
        awaited(lambda: os.chmod(FIRST, 0o640) or os.stat(FIRST).st_ctime_ns > about.st_ctime_ns)
        attach = nodes.outcome(*ATTACH)
        if attach.code:
            return unless("is damaged" in attach.error, f"the attach {attach}")
        return unless(not attach["replicated"]["copied_files"], "the attach took the rotten bytes")


@case
def rot_passes_for_no_new_file_when_its_file_is_moved_after_a_recovery() -> str | None:
    land(0, 0, rows=1000)
    land(0, 1)
    with cluster(2, env=preloading("../decay.c", DECAY_MARKERS=os.getcwd())) as nodes:
        nodes.must(*ATTACH)
        nodes.lose_coordinators()
        nodes.must("recover")
        about = os.stat(FIRST)
        os.mkdir(f"rotten-{about.st_ino}-{about.st_mtime_ns % 10**9}")
        os.rename(FIRST, "w0/input/scans/moved.parquet")
        attach = nodes.outcome(*ATTACH)
        return unless(attach.code == 1 and "is damaged" in str(attach), f"the attach {attach}")


@case
def a_new_worker_on_a_shared_input_is_no_second_copy_whatever_was_touched() -> str | None:
    """With no landmark left, a search knows the first file by its mark, and only a trim the second by its reading."""
    for number in range(3):
        write(f"shared/scans/{number}.parquet", k=[number])
    write("shared/other/0.parquet", k=[0])
    flags = ("--input", "shared")
    with cluster(2, worker_flags=lambda _: flags) as nodes:
        newest = "shared/scans/2.parquet"
        changed_at = os.stat("shared/scans/1.parquet").st_ctime_ns
        awaited(lambda: write(newest, k=[2]) or os.stat(newest).st_ctime_ns > changed_at)
        nodes.must(*ATTACH)
        os.remove(newest)
        os.utime("shared/scans/1.parquet", (0, 0))
        nodes.add("w2", flags=flags)
        awaited(lambda: "attached files are found" in Path("c0.log").read_text())
        awaited(lambda: all(len(holders) == 2 for holders in nodes.holders("scans")))
        shutil.rmtree("shared/scans")
        table = nodes.read("scans", stall_timeout(5))
        return unless(table and len(table) == 3, "the table has lost its managed copies")


@case
@known_issue("B1035", "took the rotten bytes")
def rot_passes_for_no_rewrite_when_its_file_is_copied_back_with_its_times() -> str | None:
    land(0, 0, rows=1000)
    land(0, 1)
    with cluster(2) as nodes:
        nodes.must(*ATTACH)
        flip_a_bit(shutil.copy2(FIRST, "aside.parquet"))
        os.remove(FIRST)
        shutil.copy2("aside.parquet", FIRST)
        attach = nodes.outcome(*ATTACH)
        if attach.code == 0:
            return "the attach took the rotten bytes"
        return unless("has changed" in attach["error"], f"the attach {attach}")


@case
@known_issue("B1036", "has no copy on a worker that is up")
def a_rotten_copy_of_a_file_that_has_expired_does_not_hold_up_a_retirement() -> str | None:
    land(0, 0, rows=1000)
    land(0, 1)
    with cluster(3) as nodes:
        nodes.must(*ATTACH)
        (copy,) = copies_of(FIRST, nodes.workers).values()
        flip_a_bit(copy)
        os.remove(FIRST)
        nodes.must(*ATTACH)
        awaited(lambda: not any(any(nodes.holders(it)) for it in nodes.tables() if it != "scans"))
        retirement = nodes.outcome("retire", nodes.address("w2"), stall_timeout(10))
        return unless(retirement.code == 0, f"retire {retirement}")


def flip_a_bit(path: str | Path) -> None:
    """Keeps the file's time of modification, as rot does."""
    about, data = os.stat(path), bytearray(Path(path).read_bytes())
    data[1000] ^= 1
    Path(path).write_bytes(data)
    os.utime(path, ns=(about.st_atime_ns, about.st_mtime_ns))


def land_after(earlier: str, name: str) -> None:
    """Times advance only with the kernel's tick."""
    awaited(
        lambda: (
            land(0, name)
            or os.stat(f"w0/input/scans/{name}.parquet").st_ctime_ns > os.stat(earlier).st_ctime_ns
        )
    )


@case
def the_oldest_partition_may_expire_after_a_change_of_its_mode() -> str | None:
    oldest, newest = "w0/input/scans/day=1", "w0/input/scans/day=2/0.parquet"
    land(0, "day=1/0")
    land_after(f"{oldest}/0.parquet", "day=2/0")
    awaited(
        lambda: os.chmod(oldest, 0o750) or os.stat(oldest).st_ctime_ns > os.stat(newest).st_ctime_ns
    )
    with cluster(2) as nodes:
        nodes.must(*ATTACH)
        nodes.kill("w0")
        shutil.rmtree(oldest)
        nodes.add("w0")
        attach = nodes.outcome(*ATTACH)
        return unless(attach.code == 0, f"the attach {attach}")


@case
def a_partition_may_be_replaced_by_a_staged_one_of_the_same_size() -> str | None:
    staged, live = "w0/input/staged", "w0/input/scans/day=1"
    write(f"{staged}/0.parquet", k=[1])
    write(f"{live}/0.parquet", k=[2])
    land(0, "day=2/0")
    with cluster(2) as nodes:
        nodes.must(*ATTACH)
        shutil.rmtree(live)
        os.rename(staged, live)
        attach = nodes.outcome(*ATTACH)
        return unless(attach.code == 0, f"the attach {attach}")


@case
def an_old_file_may_expire_though_a_search_finds_copies_during_the_attach() -> str | None:
    with replicated() as nodes:
        holders = nodes.holders("scans")
        given = next((number for number in range(8) if "w0" not in holders[number]), None)
        if given is None:
            raise Missed("one worker has a copy of every file")
        shutil.copy(f"w{given % 4}/input/scans/{given}.parquet", "w0/input/scans")
        os.remove(FIRST)
        # It has every listing at once, and waits for a fifth worker.
        attach = nodes.begin(*ATTACH, "--min-workers=5", "--job-id=night", *PATIENTLY, "--json")
        awaited(lambda: "night" in nodes.ask("status").stdout)
        nodes.must("scrub")
        awaited(lambda: "w0" in nodes.holders("scans")[given])
        nodes.start("w4")
        attached = end(attach)
        return unless(attached.code == 0 and attached["rows"] == 700, f"the attach {attached}")
