"""Errands: short stories of one user, each with tables of its own, that try what the clients' steady load does not.

Their inputs do not follow from the seed alone, so each *claim* records both what was found and what DuckDB, or the documents, say.
They run while at most one worker and a minority of the coordinators are troubled, so the cluster always has enough for them.
"""

import datetime
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import StaticTable

from clients import Client
from data import digest

ERRANDS = []
PORTABLE = {"PLAIN", "RLE", "RLE_DICTIONARY", "PLAIN_DICTIONARY", "DELTA_BINARY_PACKED", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"}


def an_errand(function):
    ERRANDS.append(function)
    return function


class CutShort(Exception):
    """A request failed, which the checks will judge, and the rest of the errand needs its result."""


class Errand:
    def __init__(self, workload, spared):
        """No fault destroys the disks of the `spared` workers."""
        number = next(workload.numbers)
        self.load, self.cluster, self.spared, self.name = workload, workload.cluster, spared, f"errand{number}"
        self.client, self.db = Client("operator", workload), duckdb.connect(config={"threads": 1})
        self.client.rng.seed(f"{workload.settings['seed']} {self.name}")
        self.rng, self.numbers, self.tables = self.client.rng, np.random.default_rng([workload.settings["seed"], number]), set()
        self.folder, self.lake = Path(self.name).resolve(), Path("lake", self.name).resolve()

    def run(self, story):
        for folder in self.folder, self.lake:
            folder.mkdir()
        try:
            self.scans, self.parcels = self.rows("scan", 30_000), self.rows("parcel", 6_000, day=False)
            story(self)
        except CutShort:
            pass
        for table in self.tables:
            while self.client.ask(["drop", table], errand=self.name)[0] == 3 and self.rng.random() < 0.8:
                pass
        for folder in self.folder, self.lake, *(Path(worker, "files", self.name) for worker in self.cluster.workers):
            shutil.rmtree(folder, ignore_errors=True)
        if self.cluster.store:
            self.cluster.store.delete(f"{self.name}/")

    def rows(self, kind, count, day=True):
        draw = lambda high: self.numbers.integers(0, high, count)
        columns = {"id": pa.array(draw(8_000), mask=draw(40) == 0), kind: draw(2**40), f"{kind}_note": [f"{word:x}" for word in draw(2**62)]}
        return pa.table(columns | ({"day": draw(5)} if day else {}))

    def sql(self, query, **tables):
        for name, rows in ({"scans": self.scans, "parcels": self.parcels} | tables).items():
            self.db.register(name, rows)
        return self.db.sql(query).to_arrow_table()

    def save(self, name, rows):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(rows, path, row_group_size=2000)
        return str(path)

    def table(self, name):
        self.tables.add(name := f"{self.name}_{name}")
        return name

    def ask(self, promise, *words, refused=False, look=None):
        """A request must succeed, or be refused with exit code 2, for the promise to hold. One whose outcome is unknown is made again."""
        words = list(map(str, words))
        if words[0] in ("load", "attach", "join", "sql") and "--job-id" not in words:
            words += ["--job-id", f"{self.name}-{next(self.load.numbers)}"]
        words += self.client.patience * (words[0] in ("load", "attach", "join", "sql", "export", "cat"))
        for _ in range(3):
            code, reply = self.client.ask(words, look, errand=self.name, promise=promise, refused=refused)
            if code != 3:
                break
        if code != (2 if refused else 0):
            raise CutShort
        return reply

    def claim(self, promise, what, found, truth):
        found, truth = (digest(self.db.from_arrow(it)) if isinstance(it, pa.Table) else it for it in (found, truth))
        self.load.record.add("claim", errand=self.name, promise=promise, what=what, found=found, truth=truth)

    def upload(self, name, rows):
        self.ask("P13", "load", self.table(name), self.save(f"{name}.parquet", rows))
        return self.table(name)

    def cat(self, promise, table, *flags):
        streams = []
        self.ask(promise, "cat", table, *flags, look=lambda out: streams.append(out) or {})
        return pa.ipc.open_stream(streams[-1]).read_all()

    def export(self, promise, table):
        folder = self.folder / f"export{next(self.load.numbers)}"
        self.ask(promise, "export", table, folder)
        return self.sql(f"FROM read_parquet('{folder}/**/*.parquet')")

    def join(self, promise, what, truth, *words):
        """Joins into a table of the cluster, and reads that in both ways."""
        table = self.table(f"result{next(self.load.numbers)}")
        self.ask(promise, "join", *words, "--into", table)
        self.claim(promise, f"the export of {what}", self.export(promise, table), truth)
        self.claim(promise, f"the stream of {what}", self.cat(promise, table), truth)
        return table

    def spread(self, paths=None):
        """Puts each of these files, or of the errand's, under the input of two workers in different racks."""
        racks = self.load.settings["racks"]
        for path in paths or [path for path in self.folder.rglob("*") if path.is_file()]:
            first = self.rng.choice(list(racks))
            for worker in first, self.rng.choice([other for other in racks if racks[other] != racks[first]]):
                copy = Path(worker, "files", self.name, path.relative_to(self.folder))
                copy.parent.mkdir(parents=True, exist_ok=True)
                copy.hardlink_to(path)


@an_errand
def files_that_differ(it):
    """One file lacks a column, one has it with no type, and one has narrower keys. `blank` has a type in no file, and `last` comes after it."""
    choices = ["id, scan, scan_note", "id, scan", "id::INTEGER AS id, scan, scan_note", "id, scan, scan_note", "id, scan, scan_note"]
    for day, columns in enumerate(choices):
        rows = it.sql(f"SELECT {columns} FROM scans WHERE day = {day}")
        rows = rows.set_column(2, "scan_note", pa.nulls(len(rows))) if day == 3 else rows
        it.save(f"scans/day={day}/0.parquet", rows.append_column("blank", pa.nulls(len(rows))).append_column("last", rows["scan"]))
    for litter in "_temporary/0.parquet", ".0.parquet", "1.parquet.tmp":
        it.save(f"scans/day=0/{litter}", it.scans)
    it.spread()
    columns = "id, scan, CASE WHEN day NOT IN (1, 3) THEN scan_note END AS scan_note, NULL AS blank, scan AS last, day"
    whole, part = (it.sql(f"SELECT {columns} FROM scans WHERE {days}") for days in ("true", "day < 4"))
    it.ask("P111", "load", it.table("all"), it.folder / "scans")
    it.claim("P111", "the stream of files that differ", it.cat("P111", it.table("all")), whole)
    it.ask("P110", "attach", it.table("some"), f"{it.name}/scans/day={{0,[1-3]}}", "--min-copies", 2)
    it.claim("P110", "the stream of a glob", it.cat("P110", it.table("some")), part)
    truth = it.sql("FROM part LEFT JOIN parcels USING (id)", part=part)
    it.join("P111", "a join of files that differ", truth, it.table("some"), it.upload("parcels", it.parcels), "--on", "id", "--how", "left")
    it.save("scans/day=4/1.parquet", it.sql("SELECT id::VARCHAR AS id FROM scans"))
    it.ask("P111", "load", it.table("mixed"), it.folder / "scans", refused=True)
    it.claim("P28", "the export of files that differ", it.export("P28", it.table("all")), whole)


@an_errand
def rewritten_in_place(it):
    """A file that an attach need not read again gets other rows, and keeps its inode, its size and its time of modification."""
    first, second, other = (it.rows("scan", 20_000).select(["scan", "day"]) for _ in range(3))
    write = lambda name, rows: pq.write_table(rows, it.folder / name, compression="none", use_dictionary=False, write_statistics=False)
    write("0.parquet", first)
    write("1.parquet", other)
    it.spread()
    time.sleep(2.5)
    words, before = ["attach", it.table("scans"), it.name, "--replace", "--min-copies", 2], (it.folder / "0.parquet").stat()
    it.ask("P195", *words)
    write("0.parquet", second)
    os.utime(it.folder / "0.parquet", ns=(before.st_atime_ns, before.st_mtime_ns))
    assert (it.folder / "0.parquet").stat().st_size == before.st_size
    it.ask("P195", *words)
    it.claim("P195", "a table whose file was written in place", it.cat("P195", it.table("scans")), pa.concat_tables([second, other]))


@an_errand
def chosen_columns(it):
    left = it.sql("SELECT id::INTEGER AS small, id::VARCHAR AS ref, scan, scan_note AS note, {'day': day, 'size': {'grams': scan % 1000}} AS facts FROM scans")
    right = it.sql("SELECT id, parcel, parcel_note AS note FROM parcels")
    tables, where = [it.upload("left", left), it.upload("right", right)], "facts.size.grams > 500 OR facts.day = 1"
    it.ask("P9", "join", *tables, "--on", "small=id", "--into", it.table("clash"), refused=True)
    truth = it.sql("SELECT coalesce(small, id) AS small, ref, scan, l.note AS note_a, facts, parcel, r.note AS note_b FROM l FULL JOIN r ON small = id", l=left, r=right)
    it.join("P80", "a join with suffixes, on keys of two names and types", truth, *tables, "--on", "small=id", "--how", "full", "--suffixes", "_a,_b", "--deadline", "1s")
    truth = it.sql(f"SELECT parcel AS which, scan FROM l JOIN r ON ref::BIGINT = id WHERE {where}")
    words = ["--on", "CAST(ref AS BIGINT)=ID", "--select", "parcel AS which,scan", "--left-where", where]
    told = it.ask("P122", "describe", it.join("P122", "a join on an expression, with renamed columns", truth, *tables, *words))
    it.claim("P122", "the description of a table", [told["rows"], *(column["name"] for column in told["columns"])], [len(truth), "which", "scan"])


@an_errand
def segments(it):
    truth, tables = it.sql("FROM scans JOIN parcels USING (id)"), [it.upload("scans", it.scans), it.upload("parcels", it.parcels)]
    table = it.join("P1", "a join", truth, *tables, "--on", "id")
    told = it.ask("P152", "segments", table)
    shares = [numbers for first in range(3) if (numbers := ",".join(map(str, range(first, len(told["segments"]), 3))))]
    read = lambda share: it.cat("P152", table, "--if-version", told.get("exact_version", told["version"]), "--segments", share, "--prefer", it.cluster.address(it.rng.choice(it.cluster.workers)))
    in_order = lambda parts: [hashlib.sha1(str(part.to_pydict()).encode()).hexdigest() for part in parts]
    first, second = list(map(read, shares)), list(map(read, shares))
    it.claim("P152", "a table that was read in three shares", pa.concat_tables(first), truth)
    it.claim("P152", "the order of rows that were read again", in_order(second), in_order(first))
    it.ask("P20", "join", *tables, "--on", "id", "--into", table, "--replace")
    it.client.ask(["cat", table, "--if-version", told["version"]], errand=it.name, expected=("P152", [1, 2, 3]))


@an_errand
def a_job_id_and_other_files(it):
    """The second file has the name and the size of the first."""
    first, second = (it.sql(f"SELECT scan + {more} AS scan FROM scans") for more in (0, 1))
    path, words = it.folder / "scans" / "0.parquet", ["--job-id", it.name, "--replace"]
    path.parent.mkdir()
    for rows in first, second:
        pq.write_table(rows, path, compression="none", use_dictionary=False)
        it.ask("P108", "load", it.table("scans"), path.parent, *words, refused=rows is second)
    it.claim("P108", "a table whose job id was given other files", it.cat("P108", it.table("scans")), first)
    it.spread()
    attach = ["attach", it.table("attached"), it.name, "--min-copies", 2, "--job-id", f"{it.name}-attach"]
    it.ask("P106", *attach)
    pq.write_table(first, path, compression="none", use_dictionary=False)  # The workers' copies are links to it.
    it.client.ask([*map(str, attach), *it.client.patience], errand=it.name, expected=("P108", [1, 2, 3]))


@an_errand
def a_delta_input(it):
    folder, parcels = it.lake / "scans", it.upload("parcels", it.parcels)
    write_deltalake(folder, it.scans[:20_000], partition_by=["day"])
    DeltaTable(folder).delete("id % 3 = 0")
    DeltaTable(folder).create_checkpoint()
    write_deltalake(folder, it.scans[20_000:].sort_by("id"), mode="append")
    for suffix, version in ("", 2), ("@v0", 0):
        where = f"day >= {it.rng.randrange(4)} AND id > {it.rng.randrange(4000)}"
        truth = it.sql(f"FROM (FROM d WHERE {where}) LEFT JOIN parcels USING (id)", d=DeltaTable(folder, version=version).to_pyarrow_table())
        it.join("P124", f"a join of version {version} of a Delta table", truth, folder.as_uri() + suffix, parcels, "--on", "id", "--how", "left", "--left-where", where)
    for part in folder / "day=1", it.lake:
        it.ask("P109", "attach", it.table("part"), part.as_uri(), refused=True)
        it.ask("P109", "load", it.table("part"), part, refused=True)
    it.ask("P123", "attach", it.table("pinned"), folder.as_uri())
    DeltaTable(folder).delete("day = 2")
    DeltaTable(folder).vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False)
    it.ask("P124", "join", it.table("pinned"), parcels, "--on", "id", "--into", it.table("vacuumed"), refused=True)


@an_errand
def an_iceberg_input(it):
    """Two columns swap their names, and one is dropped and added again."""
    catalog, parcels = SqlCatalog("audit", uri=f"sqlite:///{it.folder}/catalog", warehouse=it.lake.as_uri()), it.upload("parcels", it.parcels)
    catalog.create_namespace("night")
    table = catalog.create_table("night.scans", it.scans.schema)
    table.append(it.scans[:20_000])
    table.delete("id < 1000")
    for change in (
        lambda schema: schema.rename_column("day", "was_day").delete_column("scan_note"),
        lambda schema: schema.rename_column("scan", "day").union_by_name(it.scans.select(["scan_note"]).schema),
        lambda schema: schema.rename_column("was_day", "scan"),
    ):
        with table.update_schema() as schema:
            change(schema)
    table.append(it.scans[20_000:].select(table.schema().column_names))
    truth = it.sql("FROM (FROM t WHERE scan > 1) LEFT JOIN parcels USING (id)", t=table.scan().to_arrow())
    it.join("P132", "a join of an Iceberg table", truth, table.metadata_location, parcels, "--on", "id", "--how", "left", "--left-where", "scan > 1")
    it.ask("P109", "attach", it.table("part"), f"{table.location()}/data", refused=True)


@an_errand
def an_existing_delta_table(it):
    folder, tables = it.lake / "joined", [it.upload("scans", it.scans), it.upload("parcels", it.parcels)]
    result = it.sql("SELECT parcel, id, scan, scan_note, parcel_note, day::VARCHAR AS day FROM scans JOIN parcels USING (id)")
    result = result.cast(pa.schema(field.with_nullable(field.name not in ("parcel", "day")) for field in result.schema))
    write_deltalake(folder, result[:3000], partition_by=["day"], configuration={"delta.logRetentionDuration": "interval 99 days"})
    definition = lambda table: [table.schema().to_json(), table.metadata().partition_columns, table.metadata().configuration]
    before, into = definition(DeltaTable(folder)), ["--on", "id", "--into", folder.as_uri()]
    days = it.upload("days", it.sql("SELECT * REPLACE (CASE day WHEN 4 THEN '' ELSE day::VARCHAR END AS day) FROM scans"))
    it.ask("P126", "join", *tables, *into, "--append", refused=True)  # Its days are numbers.
    it.ask("P126", "join", days, tables[1], *into, "--append", refused=True)  # An empty day would become a null.
    it.ask("P126", "join", days, tables[1], *into, "--append", "--how", "left", "--left-where", "day <> ''", refused=True)
    it.ask("P125", "join", days, tables[1], *into, "--replace-partitions", "--left-where", "day IN ('1', '2')")
    truth = it.sql("FROM result WHERE day IN ('1', '2') UNION ALL FROM old WHERE day NOT IN ('1', '2')", result=result, old=result[:3000])
    table = DeltaTable(folder)
    it.claim("P130", "a Delta table after two partitions were replaced", table.to_pyarrow_table(), truth)
    it.claim("P126", "the version and the definition of a Delta table", [table.version(), *definition(table)], [1, *before])
    published = {Path(uri).name for version in (0, 1) for uri in DeltaTable(folder, version=version).file_uris()}
    unpublished = lambda: [str(path) for path in folder.rglob("*.parquet") if path.name not in published]
    deadline = time.monotonic() + 120
    while unpublished() and time.monotonic() < deadline:
        time.sleep(1)
    it.claim("P87", "the files that no version has, two minutes after their jobs ended", unpublished(), [])


@an_errand
def an_existing_iceberg_table(it):
    folder, tables = it.lake / "joined", [it.upload("scans", it.scans), it.upload("parcels", it.parcels)]
    latest = lambda: StaticTable.from_metadata(str(max(folder.glob("metadata/v*.metadata.json"), key=lambda path: int(path.name[1:].partition(".")[0]))))
    words = [*tables, "--on", "id", "--into", folder.as_uri(), "--format", "iceberg", "--sole-writer"]
    it.ask("P133", "join", *words, "--partition-by", "day,bucket(4, id)")
    before = latest()
    it.ask("P125", "join", *words, "--replace-partitions", "--left-where", "day = 1", "--right-where", "parcel % 2 = 0", "--select", "day,parcel,id,scan")
    table, kept = latest(), "SELECT id, scan, scan_note, day, parcel, parcel_note FROM scans JOIN parcels USING (id)"
    truth = it.sql(f"{kept} WHERE day <> 1 UNION ALL SELECT id, scan, NULL, day, parcel, NULL FROM ({kept}) WHERE day = 1 AND parcel % 2 = 0")
    it.claim("P134", "an Iceberg table after some partitions were replaced", table.scan().to_arrow(), truth)
    it.claim("P130", "the rows that pruning by partitions leaves", table.scan("day = 2 AND id IN (5, 6, 7, 8, 9)").to_arrow(), it.sql(f"{kept} WHERE day = 2 AND id BETWEEN 5 AND 9"))
    definition = lambda table: [str(table.schema()), str(table.spec()), table.format_version, [table.properties.get(name) for name in before.properties]]
    it.claim("P134", "the definition of an Iceberg table", definition(table), definition(before))


def spark_schema(**columns):
    fields = [{"name": name, "type": type, "nullable": True, "metadata": {"delta.columnMapping.physicalName": stored}} for name, (type, stored) in columns.items()]
    return {"type": "struct", "fields": fields}


@an_errand
def a_file_list(it):
    """The list leaves out a file that lies beside the others, renames a column, and deletes rows by position in one file and by key in two."""
    def entry(name, rows):
        pq.write_table(rows, it.lake / name, row_group_size=2000)
        return {"url": (it.lake / name).as_uri(), "bytes": (it.lake / name).stat().st_size}

    days = [it.sql(f"SELECT id, scan FROM scans WHERE day = {day}") for day in range(4)]
    files = [entry(f"{day}.parquet", rows) | {"partition_values": {"day": str(day)}} for day, rows in enumerate(days)][:3]
    gone = np.arange(0, len(days[0]), 7)
    deletes = [entry("positions.parquet", pa.table({"file_path": [files[0]["url"]] * len(gone), "pos": gone}))]
    deletes.append(entry("keys.parquet", pa.table({"id": np.arange(0, 8_000, 3)})) | {"key": spark_schema(id=("long", "id"))})
    files[0]["delete_files"], files[1]["delete_files"] = [0, 1], [1]
    schema = spark_schema(id=("long", "id"), number=("long", "SCAN"), day=("long", "day"))
    (path := it.folder / "list.json").write_text(json.dumps({"location": it.lake.as_uri(), "schema": schema, "files": files, "delete_files": deletes}))
    kept = "SELECT *, 0::BIGINT AS day FROM first UNION ALL SELECT id, scan, day FROM scans WHERE day IN (1, 2)"
    truth = f"FROM (SELECT id, scan AS number, day FROM ({kept}) WHERE day = 2 OR id IS NULL OR id % 3 <> 0) LEFT JOIN parcels USING (id)"
    words = [f"list:{path}", it.upload("parcels", it.parcels), "--on", "id", "--how", "left"]
    it.join("P112", "a join of a file list", it.sql(truth, first=days[0].take(np.setdiff1d(np.arange(len(days[0])), gone))), *words)
    entry("2.parquet", days[2][:100])
    it.ask("P112", "join", *words, "--into", it.table("changed"), refused=True)


@an_errand
def a_layout(it):
    folder, tables = it.lake / "joined", [it.upload("scans", it.scans), it.upload("parcels", it.parcels)]
    folder.mkdir()
    pq.write_table(it.parcels, folder / "mine.parquet")
    schema = spark_schema(id=("long", "id"), scan=("long", "scan"), day=("long", "day"), parcel=("long", "parcel"))
    layout = {"schema": schema, "partition_by": [{"name": "day", "source": ["day"], "transform": "identity"}], "stores_partition_columns": True}
    (path := it.folder / "layout.json").write_text(json.dumps(layout))
    told = it.ask("P131", "join", *tables, "--on", "id", "--select", "id,scan,day,parcel", "--into", f"{folder.as_uri()}/", "--layout", path)
    time.sleep(5)  # Leftovers are deleted meanwhile, and no listed file may be.
    listed = list(map(json.loads, Path(told["file_list"].removeprefix("file://")).read_text().splitlines()))
    files = [pq.ParquetFile(folder / file["path"]).read() for file in listed if (folder / file["path"]).exists()]
    it.claim("P131", "the rows of the listed files", files and pa.concat_tables(files), it.sql("SELECT id, scan, day, parcel FROM scans JOIN parcels USING (id)"))
    it.claim("P131", "the size and the partitions of each listed file", [[len(rows), len(rows["day"].unique())] for rows in files], [[file["rows"], 1] for file in listed])
    it.claim("P131", "whether a stranger's file is still there", (folder / "mine.parquet").exists(), True)


@an_errand
def legacy_dates(it):
    """One file has the numbers of Spark's legacy calendar, which is the Julian one before 1582, and the other has the same dates as everyone stores them."""
    def julian(date):
        year, month = date.year + 4800 - (date.month < 3), (date.month + 9) % 12
        return date.day + (153 * month + 2) // 5 + 365 * year + year // 4 - 32083 - 2440588

    dates = [datetime.date(it.rng.randint(1, 1581), it.rng.randint(1, 12), it.rng.randint(1, 28)) for _ in range(5000)]
    true, legacy = (pa.table({"born": pa.array(values, pa.date32()), "scan": np.arange(len(dates))}) for values in (dates, list(map(julian, dates))))
    it.save("dates/0.parquet", legacy.replace_schema_metadata({"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyDateTime": ""}))
    it.save("dates/1.parquet", true)
    it.ask("P117", "load", it.table("dates"), it.folder / "dates")
    right = it.sql("SELECT born, scan AS parcel FROM t WHERE scan % 2 = 0", t=true)
    truth = it.sql("FROM (FROM t UNION ALL FROM t) LEFT JOIN r USING (born)", r=right)
    it.join("P117", "a join on dates of both calendars", truth, it.table("dates"), it.upload("right", right), "--on", "born", "--how", "left")


def every_copy_away(it, damage):
    """Every copy of a table's file is damaged, so that it can be neither read nor joined. Then one is put back."""
    scans, parcels = it.upload("scans", it.scans), it.upload("parcels", it.parcels)
    version = it.ask("P122", "describe", scans)["version"]
    copies = {path: path.read_bytes() for worker in it.cluster.workers for path in (it.cluster.data(worker) / "store" / version).glob("*.parquet")}
    for path in copies:
        damage(path)
    for words in ["export", scans, str(it.folder / "nothing")], ["cat", scans], ["join", scans, parcels, "--on", "id", "--into", it.table("nothing")]:
        it.client.ask([*words, "--stall-timeout", "6s"], errand=it.name, expected=("P17", [1, 2]))
    path = it.rng.choice(list(copies))
    path.parent.mkdir(exist_ok=True)
    path.unlink(missing_ok=True)
    path.write_bytes(copies[path])
    time.sleep(40)  # The scrub has 30 s to find it.
    it.claim("P97", "a table of which one copy was put back", it.export("P97", scans), it.scans)


@an_errand
def links_out_of_the_shared_folder(it):
    parcels, secret = it.upload("parcels", it.parcels), Path(it.save("secret/0.parquet", it.scans))
    (it.lake / "plain").mkdir()
    (it.lake / "plain" / "0.parquet").symlink_to(secret)
    (it.lake / "out").symlink_to(secret.parent)
    for url in secret.parent.as_uri(), (it.lake / "plain").as_uri(), (it.lake / "out").as_uri():
        it.ask("P139", "join", url, parcels, "--on", "id", "--into", it.table("read"), refused=True)
    for url in (secret.parent / "new").as_uri(), (it.lake / "out" / "new").as_uri():
        it.ask("P139", "join", parcels, parcels, "--on", "id", "--how", "semi", "--into", url, refused=True)
    it.claim("P139", "a folder outside --shared", [path.name for path in secret.parent.iterdir()], ["0.parquet"])


@an_errand
def a_strangers_files(it):
    """Somebody puts a note beside each of a table's stored files, and the table is dropped."""
    version = it.ask("P122", "describe", it.upload("scans", it.scans))["version"]
    folders = [folder for worker in it.spared if (folder := it.cluster.data(worker) / "store" / version).is_dir()]
    open_to_others = [str(folder) for folder in folders if all(path.stat().st_mode & 0o011 for path in (folder, folder.parent, folder.parent.parent))]
    it.claim("P146", "the stored folders that other users can enter", open_to_others, [])
    for folder in folders:
        (folder / "notes.txt").write_text("Mine.\n")
    it.client.ask(["drop", it.table("scans")], errand=it.name)
    deadline = time.monotonic() + 30
    while any(next(folder.glob("*.parquet"), None) for folder in folders) and time.monotonic() < deadline:
        time.sleep(1)
    time.sleep(2)
    it.claim("P114", "the notes that were deleted", [str(folder) for folder in folders if not (folder / "notes.txt").exists()], [])
    for folder in folders:
        (folder / "notes.txt").unlink(missing_ok=True)


@an_errand
def a_local_folder(it):
    """With no cluster, each replacement is killed at a random moment. Then the folder has a file that no join wrote."""
    out, inputs = it.folder / "out", [it.save("scans.parquet", it.scans), it.save("parcels.parquet", it.parcels)]
    words = [*it.cluster.inside("operator"), it.cluster.binary, "join", *inputs, "--on", "id", "--into", out, "--replace", "--left-where"]
    start = lambda day: subprocess.Popen([*words, f"day = {day}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    truths = [digest(it.db.from_arrow(it.sql(f"FROM scans JOIN parcels USING (id) WHERE day = {day}"))) for day in range(5)]
    look = lambda: digest(it.db.read_parquet(f"{out}/*.parquet")) if any(out.glob("*.parquet")) else None
    began = time.monotonic()
    it.claim("P14", "the exit code and the rows of a join with no cluster", [start(0).wait(), look()], [0, truths[0]])
    seconds = time.monotonic() - began
    for day in range(1, 5):
        before, process = look(), start(day)
        time.sleep(it.rng.uniform(0.5, 1.2) * seconds)
        process.kill()
        code, found = process.wait(), look()
        it.claim("P14", "a folder whose replacement was killed", found, before if code != 0 and found == before else truths[day])
    pq.write_table(it.parcels, out / "part-99999.parquet")
    before = sorted(path.name for path in out.iterdir())
    it.claim("P113", "the exit code and the files of a folder with a stranger's file", [start(0).wait(), sorted(path.name for path in out.iterdir())], [2, before])


@an_errand
def other_kinds_of_keys(it):
    """Two of the keys have a wider type on the right."""
    keys = {
        "day": ["DATE '1960-01-01' + id::INTEGER"] * 2,
        "moment": ["make_timestamp((id - 4000) * 1000003)"] * 2,
        "price": [f"((id - 4000) / 100)::DECIMAL({size})" for size in ("9, 2", "30, 4")],
        "count": ["(id + 2000000000)::UINTEGER", "id + 2000000000"],
        "code": ["unhex(printf('ff00%08x', id))"] * 2,
        "is_odd": ["id % 2 = 1"] * 2,
    }
    chosen = it.rng.sample(list(keys)[:-1], it.rng.randint(1, 3)) + ["is_odd"] * it.rng.randint(0, 1)
    left, right = (it.sql(f"SELECT {', '.join(f'{keys[key][side]} AS {key}' for key in chosen)}, {own} FROM {table}") for side, own, table in [(0, "scan, scan / 7 AS weight", "scans"), (1, "parcel", "parcels")])
    truth = it.sql(f"SELECT scan, weight, parcel FROM l FULL JOIN r USING ({', '.join(chosen)})", l=left, r=right)
    table = it.join("P6", f"a join on {chosen}", truth, it.upload("left", left), it.upload("right", right), "--on", ",".join(chosen), "--how", "full", "--select", "scan,weight,parcel")
    it.ask("P118", "export", table, it.folder / "result")
    groups = [file.row_group(number) for file in map(pq.read_metadata, (it.folder / "result").glob("*.parquet")) for number in range(file.num_row_groups)]
    it.claim("P118", "the encodings that not every reader knows", sorted({name for group in groups for number in range(group.num_columns) for name in group.column(number).encodings} - PORTABLE), [])


@an_errand
def no_true_copy(it):
    """Every copy of an attached file gets other values, and keeps its size and its time."""
    (path := it.folder / "scans" / "0.parquet").parent.mkdir()
    write = lambda more: pq.write_table(it.sql(f"SELECT id, scan + {more} AS scan FROM scans"), path, compression="none", use_dictionary=False, write_statistics=False)
    write(0)
    it.spread()
    parcels, before = it.upload("parcels", it.parcels), path.stat()
    it.ask("P106", "attach", it.table("scans"), f"{it.name}/scans", "--min-copies", 2)
    write(1)  # The workers' copies are links to it.
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    for words in ["join", it.table("scans"), parcels, "--on", "id", "--into", it.table("changed")], ["cat", it.table("scans")]:
        it.client.ask([*words, "--stall-timeout", "6s"], errand=it.name, expected=("P12", [1, 2, 3]))
    it.client.ask(["describe", it.table("changed")], errand=it.name, expected=("P12", [2]))


def run_python(it, code, *words):
    """Starts a program that uses the package of this repository."""
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2] / "python" / "src"), "LAZYJOIN_BINARY": str(it.cluster.binary)}
    words = [*it.cluster.inside("operator"), sys.executable, "-c", f"import sys, lazyjoin\n{code}", *map(str, words)]
    return subprocess.Popen(words, env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True)


@an_errand
def a_task_that_is_retried(it):
    """A Python task appends to a Delta table. It is killed, or its job is cancelled, at random moments."""
    task = """client = lazyjoin.Client(sys.argv[1], keys="keys")
print(job := client.job_id_for(sys.argv[2]), flush=True)
try:
    client.join(*sys.argv[3:5], on="id", into=sys.argv[5], append=True, job_id=job, progress=False)
except lazyjoin.LazyjoinError as error:
    print(type(error).__name__)"""
    tables = [it.upload("scans", it.scans), it.upload("parcels", it.parcels)]
    start = lambda: run_python(it, task, it.cluster.flags()[-1], it.name, *tables, (it.lake / "joined").as_uri())
    for _ in range(4):
        job = (process := start()).stdout.readline().strip()
        time.sleep(it.rng.uniform(0, 0.6))
        if it.rng.random() < 0.5:
            it.client.ask(["cancel", job], errand=it.name, expected=("P21", [0, 1, 2, 3]))
        with suppress(ProcessLookupError):
            it.rng.choice([os.kill, os.killpg])(process.pid, signal.SIGKILL)
        process.communicate()
    for _ in range(2):
        out, err = start().communicate()
        it.claim("P59", "the errors of a task that was left to run", out.split()[1:] + err.splitlines()[-1:], [])
    if (it.lake / "joined" / "_delta_log" / f"{0:020}.json").exists():
        it.claim("P59", "the table to which a retried task appends", DeltaTable(it.lake / "joined").to_pyarrow_table(), it.sql("FROM scans JOIN parcels USING (id)"))
    else:
        it.claim("P59", "whether a task that ended made its table", False, True)
    out = run_python(it, task, it.cluster.flags()[-1], f"{it.name}-bad", tables[0], "missing", (it.lake / "joined").as_uri()).communicate()[0]
    it.claim("P59", "the error for a table that is missing", out.split()[1:], ["BadInputError"])


@an_errand
def a_local_join_in_python(it):
    inputs, out = [it.save("scans.parquet", it.scans), it.save("parcels.parquet", it.parcels)], it.folder / "out"
    start = lambda: run_python(it, "print(flush=True)\nlazyjoin.join(*sys.argv[1:3], on='id', how='left', into=sys.argv[3], progress=False)", *inputs, out)
    truth = it.sql("FROM scans LEFT JOIN parcels USING (id)")
    seconds = 0.0
    for is_killed in False, True, True, True:
        (process := start()).stdout.readline()
        began = time.monotonic()
        if is_killed:
            time.sleep(it.rng.uniform(0.5, 1.2) * seconds)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        process.communicate()
        seconds = seconds if is_killed else time.monotonic() - began
        if out.exists() or not is_killed:
            it.claim("P159", "the folder of a join in Python", any(out.glob("*.parquet")) and it.sql(f"FROM '{out}/*.parquet'"), truth)
        shutil.rmtree(out, ignore_errors=True)


@an_errand
def a_cluster_for_one_job(it):
    """Its coordinator crashes during a join, and one of its three workers goes. Then the host is gone, or its supervisors are killed."""
    prefix, work, hosts = [*it.cluster.inside("operator"), it.cluster.binary], it.folder / "hosted", []

    def start(*words):
        hosts.append(subprocess.Popen([*prefix, "hosted", *words, "--host", "127.0.0.1", "--work-dir", work], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        print(hashlib.sha1(it.name.encode()).hexdigest(), file=hosts[-1].stdin, flush=True)
        return json.loads(hosts[-1].stdout.readline())

    work.mkdir()
    coordinator = start("coordinator")
    workers = [start("worker", "--coordinators", coordinator["address"], "--memory", "32MiB", "--threads", "1") for _ in range(3)]
    run = lambda *words: subprocess.Popen([*prefix, *words, "--coordinators", coordinator["address"], "--keys", coordinator["keys"]], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    complaint = lambda process: process.communicate()[1][-300:].decode(errors="replace") * bool(process.returncode)
    complaints = [complaint(run("load", name, it.save(f"{name}.parquet", rows))) for name, rows in (("scans", it.scans), ("parcels", it.parcels))]
    join = run("join", "scans", "parcels", "--on", "id", "--how", "full", "--into", "joined")
    for pid in it.rng.sample([coordinator["pid"], it.rng.choice([hosts[-1].pid, workers[-1]["pid"]])], 2):
        time.sleep(it.rng.uniform(0, 0.4))
        os.kill(pid, signal.SIGKILL)
    complaints += [complaint(join), complaint(run("export", "joined", it.folder / "joined"))]
    it.claim("P150", "the errors of two loads, a join and an export", complaints, [""] * 4)
    if not any(complaints):
        it.claim("P150", "the result of a cluster for one job", it.sql(f"FROM '{it.folder}/joined/*.parquet'"), it.sql("FROM scans FULL JOIN parcels USING (id)"))
    for host in hosts:
        it.rng.choice([host.kill, host.stdin.close])()
        host.wait()

    def remains():
        found = subprocess.run(["grep", "-lsF", f"{work.parent.name}/{work.name}", *Path("/proc").glob("[0-9]*/cmdline")], capture_output=True, text=True)
        return [path.name for path in work.iterdir()] + found.stdout.split()

    deadline = time.monotonic() + 30
    while remains() and time.monotonic() < deadline:
        time.sleep(0.5)
    it.claim("P151", "the files and processes that such a cluster left", remains(), [])
