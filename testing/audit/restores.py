"""A replicated table's files lie on a disk that is new, or restored in part or from an old backup."""

import shutil
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pyarrow as pa
from cluster import shell
from errands import Errand
from nemesis import Nemesis, a_round

KEPT = "P194"
# The files that the new disk has, and those of them that are from an old backup. The last file was made last.
DISKS = {
    "an empty disk below the table": ("a", [], []),
    "a disk below the table, with an older file": ("a", [0, 1, 2], [1]),
    "a disk that is half restored": ("", [0, 5], []),
    "a disk whose restore has begun with an older file": ("", [0], [0]),
}


def restored_disk(nemesis: Nemesis, kind: str, it: Errand) -> None:
    """The next attach may be refused, with or without the flag that keeps missing files. It may not lose a row."""
    (mounted, restored, older), owner = DISKS[kind], it.rng.choice(it.cluster.workers)
    table, folder = it.table("scans"), Path(owner, "disk/input", it.name)
    parts, names = [it.rows("scan", 2_000) for _ in range(6)], list("aaabbb")

    def put(number: int, rows: pa.Table) -> None:
        (folder / names[number]).mkdir(parents=True, exist_ok=True)
        shutil.copy(it.save("next.parquet", rows), folder / names[number] / f"{number}.parquet")
        time.sleep(0.02)

    for number, rows in enumerate(parts):
        put(number, rows)
    attach = ["attach", table, it.name, "--replicate", "--replace"]
    it.ask(KEPT, *attach)
    with ExitStack() as mounts:
        with nemesis.killed([owner]) if it.rng.random() < 0.5 else ExitStack():
            shell("mount", "-t", "tmpfs", "restored", folder / mounted)
            mounts.callback(shell, "umount", "--lazy", folder / mounted)
            for number in restored:
                put(number, parts[number][: 1_000 if number in older else None])
        for flags in [], ["--accept-input", it.cluster.address(owner)]:
            words = [*attach, *flags, *it.client.patience]
            it.client.ask(words, errand=it.name, expected=(KEPT, [0, 1]))
            what = f"a replicated table on {kind}, after an attach with {flags}"
            it.claim(KEPT, what, it.cat(KEPT, table), pa.concat_tables(parts))


@a_round(1)
def restored_inputs(it: Nemesis) -> None:
    for kind in DISKS:
        Errand(it.load, it.workers).run(partial(restored_disk, it, kind))
