"""Nights of `join --refresh`, with a reader that keeps looking. `check.refreshes` judges both."""

import shutil
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
from data import digest
from deltalake import write_deltalake
from errands import CutShort, Errand
from places import Place
from store import FOR_DELTA

NIGHTS = 6
Reader = Callable[[Errand, Place], None]


class Input:
    """A table of numbered parts: files on the workers, objects in S3, or partitions of a Delta table."""

    def __init__(self, it: Errand, kind: str, column: str, parts: int, rows: int) -> None:
        self.it, self.kind, self.column, self.name = it, kind, column, f"{it.name}/{kind}s"
        self.form = it.rng.choice(["files", "delta", *["objects"] * 2 * bool(it.cluster.store)])
        self.parts: dict[int, Any] = {}
        for number in range(parts):
            self.put(number, it.rows(kind, rows, day=False))

    def numbered(self, number: int, rows: Any) -> Any:
        return rows.append_column(self.column, pa.array([number] * len(rows), pa.int64()))

    def rows(self) -> Any:
        return pa.concat_tables(self.numbered(*part) for part in self.parts.items())

    def put(self, number: int, rows: Any) -> None:
        if number in self.parts:
            self.remove(number)
        self.parts[number], it, file = rows, self.it, f"{self.column}={number}/0.parquet"
        if self.form == "delta":
            write_deltalake(
                it.load.lake.url(self.name),
                self.numbered(number, rows),
                mode="append",
                partition_by=[self.column],
                storage_options=FOR_DELTA if it.cluster.store else None,
            )
        elif self.form == "objects":
            it.cluster.store.put(f"{self.name}/{file}", rows)
        else:
            it.spread([Path(it.save(f"{self.kind}s/{file}", rows))])

    def remove(self, number: int) -> None:
        del self.parts[number]
        folder = f"{self.name}/{self.column}={number}/"
        if self.form == "delta":
            self.it.load.lake.delta(self.name).delete(f"{self.column} = {number}")
        elif self.form == "objects":
            self.it.cluster.store.delete(folder)
        else:
            for worker in self.it.cluster.workers:
                shutil.rmtree(Path(worker, "files", folder), ignore_errors=True)

    def tonight(self) -> str:
        """What tonight's join calls it."""
        if self.form != "files":
            return f"{self.it.load.lake.url(self.name)}/"
        table: str = self.it.table(self.kind)
        self.it.ask("P106", "attach", table, self.name, "--replace", "--min-copies", 2)
        return table


def change(it: Errand, scans: Input, parcels: Input, what: str) -> None:
    day, batch = it.rng.choice(list(scans.parts)), it.rng.choice(list(parcels.parts))
    some = f"id % 11 = {it.rng.randrange(11)}"
    match what:
        case "a new day":
            scans.put(max(scans.parts) + 1, it.rows("scan", len(scans.parts[day]), day=False))
        case "an expired day":
            scans.remove(min(scans.parts))
        case "erased scans":
            scans.put(day, it.sql(f"FROM t WHERE NOT {some}", t=scans.parts[day]))
        case "new parcels":
            parcels.put(max(parcels.parts) + 1, it.rows("parcel", 300, day=False))
        case "changed parcels":
            edit = (
                f"SELECT * REPLACE (if({some} OR id IS NULL, parcel + 1, parcel) AS parcel) FROM t"
            )
            parcels.put(batch, it.sql(edit, t=parcels.parts[batch]))
        case "erased parcels":
            parcels.put(batch, it.sql(f"FROM t WHERE NOT {some}", t=parcels.parts[batch]))
        case "rewritten parcels":
            parcels.put(batch, it.sql("FROM t ORDER BY random()", t=parcels.parts[batch]))


CHANGES = ["a new day", "an expired day", "erased scans"]
CHANGES += [f"{how} parcels" for how in ("new", "changed", "erased", "rewritten")]


def glance(it: Errand, place: Place) -> None:
    """A stream may end with an error, as its version is replaced. Any other reader must get rows."""
    began = it.load.record.now()
    seen: dict[str, Any] = {}
    if place.kind == "cluster":
        streams: list[bytes] = []
        words = ["cat", place.name, *it.client.patience]

        def keep(out: bytes) -> dict[str, Any]:
            streams.append(out)
            return {}

        if it.client.ask(words, keep, errand=it.name, watches=True)[0] != 0:
            return
        seen = it.client.look_at_stream(streams[0])
    else:
        try:
            with duckdb.connect(config={"threads": 1}) as db:
                seen = {"found": digest(db.from_arrow(place.read("P179")))}
        except Exception as error:  # Each reader has errors of its own.
            seen = {"unreadable": str(error)[:300]}
    it.load.record.add("glance", errand=it.name, began=began, **seen)


def nights(
    it: Errand, into: str | None = None, readers: Sequence[Reader] = (), mode: str = "--refresh"
) -> None:
    """Each of the further `readers` keeps looking too."""
    scans = Input(it, "scan", "day", 8, it.rng.choice([3_000, 12_000]))
    parcels = Input(it, "parcel", "batch", 3, 1_500)
    place, sides, over = Place(it, into), it.rng.sample([scans, parcels], 2), threading.Event()
    how = it.rng.choice(["inner", "left", "right", "full", "full", "semi", "anti"])

    def refresh(changes: list[str], cancel: bool = False) -> Any:
        """Returns the kind of refresh, if it committed."""
        job = f"{it.name}-{next(it.load.numbers)}"
        words = ["join", *(side.tonight() for side in sides), "--on", "id", "--how", how]
        words += [*place.words, mode, "--job-id", job, *it.client.patience]
        rows = it.sql(f"FROM l {how} JOIN r USING (id)", l=sides[0].rows(), r=sides[1].rows())
        meaning = {"errand": it.name, "expected": ("P21", [0, 1, 2, 3]) if cancel else None}
        timer = threading.Timer(it.rng.uniform(0, 3), it.client.ask, [["cancel", job]], meaning)
        if cancel:
            timer.start()
        began = it.load.record.now()
        for _ in range(3):
            code, told = it.client.ask(words, promise="P178", **meaning)
            if code != 3:
                break
        timer.cancel()
        kind = told.get("refresh", "replaced" if code == 0 else None)
        facts = {"job": job, "into": place.kind, "changes": changes, "refresh": kind}
        truth = digest(it.db.from_arrow(rows))
        it.load.record.add("night", errand=it.name, began=began, code=code, truth=truth, **facts)
        if code not in (0, 1):
            raise CutShort
        return kind

    def meddle() -> None:
        """Another program writes a checkpoint of a Delta result, or appends to it."""
        table, began = it.load.lake.delta(place.name), it.load.record.now()
        if it.rng.random() < 0.5:
            table.create_checkpoint()
            return
        rows = it.sql(f"FROM l {how} JOIN r USING (id)")
        write_deltalake(table, rows[:10], mode="append")
        truth = digest(it.db.from_arrow(pa.concat_tables([rows, rows[:10]])))
        facts = {"code": 0, "truth": truth, "refresh": "another writer's"}
        it.load.record.add("night", errand=it.name, began=began, **facts)

    def watch(read: Reader) -> None:
        while not over.wait(0.7):
            read(it, place)

    if not (last := refresh([])):
        raise CutShort
    with ThreadPoolExecutor() as pool:
        watches = [pool.submit(watch, read) for read in [glance, *readers]]
        try:
            for _ in range(NIGHTS):
                glance(it, place)
                changes = it.rng.sample(CHANGES, it.rng.choice([0, 1, 1, 2, 3, 4, 5]))
                if last and place.kind == "delta" and len(changes) > 1 and it.rng.random() < 0.5:
                    meddle()
                for what in changes:
                    change(it, scans, parcels, what)
                before, last = last, refresh(changes, cancel=it.rng.random() < 0.2)
                if (
                    mode == "--refresh"
                    and before
                    and last
                    and changes in ([], ["a new day"], ["new parcels"])
                ):
                    kinds = ["unchanged", *["incremental"] * bool(changes)]
                    what = f"whether a night with {changes} is one of {kinds}, and not {last}"
                    it.claim("P180", what, last in kinds, True)
            glance(it, place)
        finally:
            over.set()
    for watching in watches:
        watching.result()
    if last and place.kind == "cluster":
        truth = it.sql(f"FROM l {how} JOIN r USING (id)")
        it.claim("P179", "the export of a refreshed table", it.export("P179", place.name), truth)
        truth = it.sql("FROM t WHERE id IS NOT NULL", t=truth)
        words = [place.name, place.name, "--on", "id", "--how", "semi"]
        it.join("P179", "a join of a refreshed table", truth, *words)
