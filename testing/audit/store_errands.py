"""The errands whose tables lie in S3. They run as the others do, while the store also fails some of the workers' requests."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import wraps
from io import BytesIO

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import write_deltalake

from errands import CutShort, spark_schema
from store import BUCKET, FOR_DELTA, url

STORE_ERRANDS = []
JOINED = "FROM scans JOIN parcels USING (id)"


def in_the_store(story):
    """The story is also given the store, and the URLs of its two inputs there."""
    @wraps(story)
    def errand(it):
        store = it.cluster.store
        for name, rows in ("scans", it.scans), ("parcels", it.parcels):
            for part in range(3):
                store.put(f"{it.name}/{name}/{part}.parquet", rows[part * len(rows) // 3 : (part + 1) * len(rows) // 3], compression="none", use_dictionary=False)
        story(it, store, [url(f"{it.name}/{name}/") for name in ("scans", "parcels")])

    STORE_ERRANDS.append(errand)
    return errand


def latest(it, format):
    """The rows of the errand's result, and how many versions it has."""
    if format == "delta":
        table = it.load.lake.delta(f"{it.name}/joined")
        return table.to_pyarrow_table(), table.version() + 1
    table = it.load.lake.iceberg(f"{it.name}/joined")
    return table.scan().to_arrow(), len(table.snapshots())


def may_fail(it, promise, codes, *words):
    """Returns the exit code of a job that has several right ones."""
    words = [*words, "--job-id", f"{it.name}-{next(it.load.numbers)}", *it.client.patience]
    for _ in range(3):
        code, reply = it.client.ask(words, errand=it.name, expected=(promise, [*codes, 3]))
        if code != 3:
            return code, reply
    it.claim("P37", "whether a job that was run three times had an outcome", False, True)
    raise CutShort


@in_the_store
def an_object_that_changes(it, store, inputs):
    """An object gets other values of the same size while it is joined."""
    it.ask("P66", "attach", it.table("scans"), inputs[0])
    words, truth = [it.table("scans"), inputs[1], "--on", "id"], it.sql(JOINED)
    it.join("P66", "a join of objects", truth, *words)
    with ThreadPoolExecutor() as pool:
        join = pool.submit(may_fail, it, "P66", [0, 1, 2], "join", *words, "--into", it.table("raced"))
        time.sleep(it.rng.uniform(0, 1.5))
        store.put(f"{it.name}/scans/0.parquet", it.sql("SELECT * REPLACE (scan + 1 AS scan) FROM t", t=it.scans[: len(it.scans) // 3]), compression="none", use_dictionary=False)
    if join.result()[0] == 0:
        it.claim("P66", "a join during which an object changed", it.cat("P66", it.table("raced")), truth)
    may_fail(it, "P66", [1, 2], "join", *words, "--into", it.table("changed"))


@in_the_store
def plain_files_in_the_store(it, store, inputs):
    schema = spark_schema(id=("long", "id"), scan=("long", "scan"), day=("long", "day"), parcel=("long", "parcel"))
    layout = {"schema": schema, "partition_by": [{"name": "day", "source": ["day"], "transform": "identity"}], "stores_partition_columns": True}
    (path := it.folder / "layout.json").write_text(json.dumps(layout))
    store.put(f"{it.name}/joined/mine.parquet", it.parcels)
    told = it.ask("P131", "join", *inputs, "--on", "id", "--select", "id,scan,day,parcel", "--into", url(f"{it.name}/joined/"), "--layout", path)
    time.sleep(10)  # Leftovers are deleted meanwhile, and no listed file may be.
    there, file_list = store.keys(f"{it.name}/joined/"), told["file_list"].removeprefix(url(""))
    listed = [f"{it.name}/joined/{json.loads(line)['path']}" for line in store.get(file_list).splitlines()] if file_list in there else []
    files = [pq.read_table(BytesIO(store.get(key))) for key in listed if key in there]
    it.claim("P131", "the rows of the listed objects", files and pa.concat_tables(files), it.sql(f"SELECT id, scan, day, parcel {JOINED}"))
    it.claim("P131", "whether a stranger's object is still there", f"{it.name}/joined/mine.parquet" in there, True)


@in_the_store
def another_writer(it, store, inputs):
    """Three joins append to a partitioned Delta table while `deltalake` does."""
    into, theirs = url(f"{it.name}/joined"), it.sql(f"SELECT * REPLACE (-scan AS scan) {JOINED} LIMIT 100")
    append = lambda: write_deltalake(into, theirs, mode="append", partition_by=["day"], storage_options=FOR_DELTA)
    append()
    with ThreadPoolExecutor() as pool:
        joins, appends = [pool.submit(it.ask, "P127", "join", *inputs, "--on", "id", "--into", into, "--append", "--left-where", f"scan % 3 = {part}") for part in range(3)], 1
        while appends < 12 and not all(join.done() for join in joins):
            time.sleep(it.rng.uniform(0, 1))
            append()
            appends += 1
    for join in joins:
        join.result()
    rows, versions = latest(it, "delta")
    it.claim("P85", "a table to which joins and another program appended", rows, it.sql(JOINED + " UNION ALL FROM theirs" * appends, theirs=theirs))
    it.claim("P128", "the number of its versions", versions, appends + 3)


@in_the_store
def joins_of_a_table_into_itself(it, store, inputs):
    """Three joins at once each remove other rows. One may fail for another's sake, but none may bring back what another removed."""
    format, into = it.rng.choice(["delta", "iceberg"]), url(f"{it.name}/joined")
    it.ask("P125", "join", *inputs, "--on", "id", "--into", into, "--format", format)

    def remove(part):
        time.sleep(part * it.rng.uniform(0, 1.5))
        code, reply = may_fail(it, "P127", [0, 1], "join", into, inputs[1], "--on", "id", "--how", "anti", "--right-where", f"id % 5 = {part}", "--into", into, "--format", format, "--replace")
        it.claim("P127", "the reason for a failure", reply.get("error_kind"), "forestalled" if code else None)
        return code == 0

    with ThreadPoolExecutor() as pool:
        removed = [part for part, committed in enumerate(pool.map(remove, range(3))) if committed]
    rows, versions = latest(it, format)
    it.claim("P127", f"a table in the format {format} after joins into itself", rows, it.sql(f"{JOINED} WHERE id % 5 NOT IN {[-1, *removed]}"))
    it.claim("P127", "the number of its versions, and whether any join committed", [versions, bool(removed)], [1 + len(removed), True])


@in_the_store
def one_job_id_with_and_without_a_cluster(it, store, inputs):
    """A join with no cluster is killed at random moments, while the cluster runs the same command."""
    format = it.rng.choice(["delta", "iceberg"])
    words = ["join", *inputs, "--on", "id", "--into", url(f"{it.name}/joined"), "--format", format, "--append", "--job-id"]
    alone = lambda job: subprocess.Popen([*it.cluster.inside("operator"), it.cluster.binary, *words, job, "--json"], env=store.credentials, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def finish(job):
        out = (process := alone(job)).communicate()[0]
        it.claim("P128", f"the exit code of a join with no cluster, which said {out[-300:]}", process.returncode, 0)

    began = time.monotonic()
    finish(f"{it.name}-first")
    seconds = time.monotonic() - began
    with ThreadPoolExecutor() as pool:
        on_cluster = pool.submit(lambda: (time.sleep(it.rng.uniform(0, 2) * seconds), it.ask("P128", *words, f"{it.name}-second")))
        for _ in range(3):
            process = alone(f"{it.name}-second")
            time.sleep(it.rng.uniform(0.3, 1.1) * seconds)
            process.kill()
            process.communicate()
    on_cluster.result()
    finish(f"{it.name}-second")
    it.ask("P128", *words, f"{it.name}-first")
    time.sleep(5)  # The job that lost deletes its files meanwhile.
    rows, versions = latest(it, format)
    it.claim("P128", f"a table in the format {format} to which two job ids appended", rows, it.sql(f"{JOINED} UNION ALL {JOINED}"))
    it.claim("P128", "the number of its versions", versions, 2)


@in_the_store
def a_table_that_is_maintained_and_then_overwritten(it, store, inputs):
    """Nightly appends between `deltalake`'s maintenance lose nothing, and say so. Then an early Spark erases one, which they must say too."""
    into, nights = url(f"{it.name}/joined"), []
    table = lambda: it.load.lake.delta(f"{it.name}/joined")
    append = lambda night: ["join", *inputs, "--on", "id", "--into", into, "--append", "--left-where", f"scan % 8 = {night}", "--job-id", f"{it.name}-night{night}"]
    entry = lambda version: f"{it.name}/joined/_delta_log/{version:020}.json"
    has_loss = lambda reply: "rows are lost" in json.dumps(reply)

    def clean():
        table().create_checkpoint()
        for version in range(table().version()):
            store.s3.delete_object(Bucket=BUCKET, Key=entry(version))

    def vacuum():
        table().optimize.compact()
        table().vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)

    def restore():
        write_deltalake(into, it.sql(f"{JOINED} LIMIT 1"), mode="overwrite", storage_options=FOR_DELTA)
        table().restore(table().version() - 1)

    for night, maintain in enumerate(it.rng.sample([clean, vacuum, restore], 3)):
        nights.append(it.ask("P164", *append(night)))
        maintain()
        repeat = it.ask("P165", *append(earlier := it.rng.randrange(night + 1)))
        it.claim("P164", f"whether a loss was reported, around the step `{maintain.__name__}`", has_loss([nights, repeat]), False)
        it.claim("P165", "the version and matches of a repeat", *([reply["delta_version"], reply["matches"]] for reply in (repeat, nights[earlier])))
    erased = it.ask("P164", *append(3))
    it.claim("P164", "whether a loss was reported after all maintenance", has_loss(erased), False)
    store.s3.put_object(Bucket=BUCKET, Key=entry(erased["delta_version"]), Body=json.dumps({"commitInfo": {"engineInfo": "Apache-Spark/4.1.4 Delta-Lake/4.4.1"}}))
    it.ask("P165", *append(3), "--sole-writer", refused=True)
    it.claim("P163", "whether a refusal names the flag", "--sole-writer" in it.ask("P163", *append(4), refused=True)["error"], True)
    it.claim("P164", "whether the next job reports an erased commit", has_loss(it.ask("P163", *append(5), "--sole-writer")), True)
    it.claim("P128", "a table that was maintained", table().to_pyarrow_table(), it.sql(f"{JOINED} WHERE scan % 8 IN (0, 1, 2, 5)"))


@in_the_store
def outputs_that_are_unfit(it, store, inputs):
    """The store ignores `If-None-Match` for every key with `unconditional` in it."""
    for format in "delta", "iceberg":
        it.ask("P137", "join", *inputs, "--on", "id", "--into", url(f"{it.name}/unconditional-{format}"), "--format", format, refused=True)
        it.ask("P85", "join", *inputs, "--on", "id", "--into", inputs[0], "--format", format, "--replace", refused=True)
    it.ask("P86", "join", *inputs, "--on", "id", "--into", "s3://missing/joined", refused=True)
    it.join("P85", "a join of objects that were refused as an output", it.sql(JOINED), *inputs, "--on", "id")
