"""Where an errand puts a result, and how an outside reader gets it back."""

from typing import Any

import pyarrow as pa
from deltalake import QueryBuilder
from errands import Errand


class Place:
    """A table on the cluster, or a Delta or Iceberg table beside the audit's own."""

    def __init__(self, it: Errand, kind: str | None = None) -> None:
        self.it, self.kind = it, kind or it.rng.choice(["cluster", "delta", "iceberg"])
        name = f"result{next(it.load.numbers)}"
        if self.kind == "cluster":
            self.name = it.table(name)
            self.words = ["--into", self.name]
        else:
            self.name = f"{it.name}/{name}"
            self.words = ["--into", it.load.lake.url(self.name), "--format", self.kind]
            self.words += ["--sole-writer"] * (self.kind == "iceberg" and not it.cluster.store)

    def read(self, promise: str) -> Any:
        if self.kind == "cluster":
            return self.it.rng.choice([self.it.cat, self.it.export])(promise, self.name)
        if self.kind == "iceberg":
            return self.it.load.lake.iceberg(self.name).scan().to_arrow()
        reader = QueryBuilder().register("t", self.it.load.lake.delta(self.name))
        return pa.RecordBatchReader.from_stream(reader.execute("SELECT * FROM t")).read_all()


def an_input(it: Errand, name: str, rows: Any, files: int = 4) -> str:
    """Puts rows in S3 or on the cluster, and returns what a job calls them."""
    in_store = it.cluster.store and it.rng.random() < 0.7
    for part in range(files):
        share = rows[part * len(rows) // files : (part + 1) * len(rows) // files]
        if in_store:
            it.cluster.store.put(f"{it.name}/{name}/{part}.parquet", share)
        else:
            it.save(f"{name}/{part}.parquet", share)
    if in_store:
        return str(it.load.lake.url(f"{it.name}/{name}/"))
    it.ask("P13", "load", it.table(name), it.folder / name)
    return str(it.table(name))
