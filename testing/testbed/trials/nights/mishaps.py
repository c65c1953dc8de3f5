"""Histories in which files change with no commit, refreshes are killed, and the result alters its key."""

import functools
import glob
import os
import random
import time
from dataclasses import dataclass, replace
from pathlib import Path

from deltalake import DeltaTable, Field, Schema

from . import inputs, results
from .history import CONDITIONS, ORDINARY_NIGHT, History, Query

# The files that the steps of a commit leave behind, in their order.
STEPS = {
    results.Delta: [
        "lazyjoin-*/**/*.parquet",
        "*/*.bin",
        "_lazyjoin/*/record-*",
        "_delta_log/*.json",
    ],
    results.Iceberg: [
        "data/lazyjoin-*/**/*.parquet",
        "data/_lazyjoin/*/record-*",
        "metadata/**/*.avro",
        "metadata/v*.metadata.json",
    ],
}


@dataclass
class Padded(Query):
    """Its result has a `CHAR` for the key `tag`."""

    def sql(self):
        return f"SELECT * REPLACE (rpad(tag, 4, ' ') AS tag) FROM ({super().sql()})"

    def create(self, url):
        kinds = {"tag": "string", "note": "string", "memo": "string"}
        metadata = {"tag": {"__CHAR_VARCHAR_TYPE_STRING": "char(4)"}}
        names = [it.split()[-1] for it in self.columns()]
        fields = [Field(it, kinds.get(it, "long"), metadata=metadata.get(it)) for it in names]
        DeltaTable.create(
            url, Schema(fields), configuration={"delta.enableDeletionVectors": "true"}
        )


def rewrite_big_file(history):
    """Changes a letter of one row. The file keeps its name and size, and its table is not told."""
    table, at = history.inputs[0], history.random.randrange(len(history.big))
    old, is_delta = history.big[at], isinstance(table, inputs.Delta)
    left_out = "day" if is_delta else None
    for position, (*start, note, day) in enumerate(old.rows):
        row = (*start, f"{note[:40]}!{note[41:]}", day)
        new = replace(old, rows=(*old.rows[:position], row, *old.rows[position + 1 :]))
        data = table.parquet(new.rows, left_out)
        if len(data) == len(table.parquet(old.rows, left_out)):
            break
    if is_delta:
        path = table.paths[old.number, old.day, old.rows]
        table.paths[new.number, new.day, new.rows] = path
    else:
        table.urls[new] = table.urls.pop(old)
        path = table.urls[new].rsplit("/", 1)[1]
    table.put(path, data)
    history.big[at] = table.files[table.files.index(old)] = new


def damage_result(history):
    """Deletes, cuts or zeroes one of its live data files."""
    table = history.result.table()
    if isinstance(history.result, results.Delta):
        urls = table.file_uris()
    else:
        urls = [it.file.file_path for it in table.scan().plan_files()]
    path = Path(min(urls).removeprefix("file://"))
    about, length = path.stat(), history.random.choice([None, 100, path.stat().st_size])
    if length is None:
        return path.unlink()
    path.write_bytes(bytes(length))
    return os.utime(path, ns=(about.st_atime_ns, about.st_mtime_ns))


def crash_at(history, step):
    """Kills a refresh once it has left another file of this pattern. It may get further first."""
    find = functools.partial(glob.glob, step, root_dir=history.result.root, recursive=True)
    earlier = set(find())
    with history.start("--refresh") as process:
        while process.poll() is None and earlier.issuperset(find()):
            time.sleep(0.001)
        process.kill()


def random_history(seed, trial):
    draw, result = random.Random(seed), [results.Delta, results.Iceberg][seed % 2]
    kind = Padded if seed % 3 > 0 and result is results.Delta else Query
    is_partitioned = seed % 3 > 0 and result is results.Iceberg
    history = History(
        trial,
        f"mishaps{seed}",
        result,
        kind("full", True, draw.choice(CONDITIONS[2:4])),
        kinds=([inputs.Delta, inputs.Iceberg][seed // 2 % 2], inputs.Folder),
        flags=["--partition-by=tag"] * is_partitioned,
    )
    if kind is Padded:
        history.query.create(history.result.url)
    history.night(expect=["full"], flags=["--refresh", "--replace"])
    mishaps = [rewrite_big_file, damage_result, *STEPS[result]]
    for mishap in draw.sample(mishaps, len(mishaps)):
        if mishap is rewrite_big_file:
            history.night(mishap)
        elif mishap is damage_result:
            history.night(mishap, expect=["full"], because="damaged")
        else:
            for change in ORDINARY_NIGHT:
                change(history)
            crash_at(history, mishap)
            history.night(expect=["incremental", "unchanged"])
