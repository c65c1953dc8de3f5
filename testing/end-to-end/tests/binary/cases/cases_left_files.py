"""The files that have left a replicated table, beside clocks, full disks and readers."""

import os
import re
import struct
from glob import glob
from pathlib import Path

from cases_attaching import ATTACH, FIRST, land
from cases_disks import disk, on_a_disk
from cases_standbys import movable_clock
from rig import Missed, Nodes, awaited, case, cluster, unless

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
