"""Rounds in which tables are refreshed, changed and served while disks crawl or rot."""

import mmap
from functools import partial
from pathlib import Path

from cluster import fingerprint
from disk_rounds import flipped_bits, slow_disks
from edits import one_editor
from errands import Errand
from nemesis import Nemesis, a_round
from nights import nights
from placements import are_apart
from served import refreshed_nights

READ_BACK = "P196"


@a_round(1)
def changes_on_bad_disks(it: Nemesis) -> None:
    slow, rotting = it.rng.sample(it.workers, 2)
    refreshes = refreshed_nights if it.settings["served"] else partial(nights, into="cluster")
    with slow_disks(it, [slow]), flipped_bits(it, [rotting]):
        it.run_errands([refreshes, partial(one_editor, into="cluster")])


def rot(path: Path) -> None:
    """On a tmpfs, a write to a mapped page that has been read changes none of the file's times."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        content[len(content) // 2] ^= 4


def rot_in_kept_files(nemesis: Nemesis, it: Errand) -> None:
    """Nothing but a reading shows the damage, and the next commit must have two sound copies of each file that it keeps."""
    scans, parcels, joined = it.table("scans"), it.upload("parcels", it.parcels), it.table("joined")
    parts = [it.rows("scan", 10_000) for _ in range(2 * len(it.cluster.workers))]
    for number, rows in enumerate(parts):
        it.save(f"scans/{number}.parquet", rows)
    it.ask("P13", "load", scans, it.folder / "scans")
    more = it.upload("more", it.scans[:50])
    refresh = ["join", scans, parcels, "--on=id", "--how=left", "--into", joined, "--refresh"]
    append = ["sql", f"FROM {more}", "--into", scans, "--append"]
    merge = f"MERGE INTO {scans} t USING {more} s ON t.scan = s.scan WHEN MATCHED THEN DELETE"
    it.ask("P178", *refresh)

    def commit(what: str, table: str, words: list[str]) -> None:
        version = it.ask("P122", "describe", table)["version"]
        copies = {
            worker: list((it.cluster.data(worker) / "store" / version).glob("*.parquet"))
            for worker in it.cluster.workers
        }
        victim = it.rng.choice([worker for worker in copies if copies[worker]])
        with nemesis.fault("silent rot", [], on=victim):
            sound = set(map(fingerprint, copies[victim]))
            for path in copies[victim]:
                rot(path)
                nemesis.flipped.add((path, path.stat().st_ino))
            it.ask(READ_BACK, *words)
            version = it.ask("P122", "describe", table)["version"]
            holders = it.cluster.holders(sound, version)
        sizes = {str(file["bytes"]) for file in it.ask("P152", "segments", table)["segments"]}
        kept = [file for file in sound if file.partition("-")[0] in sizes]
        it.load.record.add("reached", mechanisms=[f"rot in a file that {what} keeps"] * len(kept))
        short = [file for file in kept if not are_apart(it, holders[file])]
        it.claim(READ_BACK, f"the files that {what} has kept with one sound copy", short, [])

    commit("an unchanged refresh", joined, refresh)
    commit("an append", scans, append)
    commit("a refresh", joined, refresh)
    commit("a MERGE", scans, ["sql", merge])
    truth = it.sql(f"FROM read_parquet('{it.folder}/scans/*.parquet')")
    it.claim("P192", "a table whose files have rotted", it.cat("P192", scans), truth)


@a_round(1)
def rot_before_commits(it: Nemesis) -> None:
    Errand(it.load, it.workers).run(partial(rot_in_kept_files, it))
