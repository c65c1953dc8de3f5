"""Unmodified readers, set up with nothing but the lines that `lazyjoin keys s3` prints."""

import contextlib
import importlib.resources
import itertools
import os
import shlex
import socket
import socketserver
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import deltalake
import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq
from lake.spark import start_session
from served.site import Site, listed


class Tools:
    """Each reader takes a table's name and a filter in SQL, and returns its rows."""

    def __init__(self, options, site, endpoints):
        """`endpoints` has the HOST:PORT that each reader is to use."""
        self.home, self.endpoints, self.examples = site.home, endpoints, site.keys["examples"]
        os.environ.update(it.split("=", 1) for it in shlex.split(self.examples["shell"])[1:])
        self.printed = os.environ["AWS_ENDPOINT_URL"].removeprefix("https://")

        trust, launch, _ = self.example("spark", "").splitlines()
        subprocess.run(trust, shell=True, check=True, cwd=site.home, capture_output=True)
        settings = [it.split("=", 1) for it in shlex.split(launch) if it.startswith("spark.")]
        settings = {name.removeprefix("spark."): value for name, value in settings}
        java = settings["driver.extraJavaOptions"].replace("=", f"={site.home}/")
        settings |= {
            "driver.extraJavaOptions": f"{java} -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m -XX:+UseSerialGC -Djava.io.tmpdir={site.home}",
            "sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
            "sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
            "databricks.delta.snapshotPartitions": 1,
        }
        self.session = start_session(options.spark, options.jars, site.home, settings)
        self.all = {name: getattr(self, name) for name in endpoints}

    def example(self, tool, table):
        return (
            self.examples[tool].replace(self.printed, self.endpoints[tool]).replace("TABLE", table)
        )

    def connect_duckdb(self):
        duck = duckdb.connect(
            config={"threads": 2, "extension_directory": str(self.home / "duckdb")}
        )
        for name in ["httpfs", "delta"]:
            package = importlib.resources.files(f"duckdb_extension_{name}")
            duck.execute(f"LOAD '{next(package.glob('**/*.duckdb_extension'))}'")
        duck.execute(self.example("duckdb", "").rpartition("FROM")[0])
        return duck

    def duckdb(self, table, where="true"):
        scan = self.example("duckdb", table).rpartition("FROM")[2].rstrip(";")
        return self.connect_duckdb().sql(f"FROM {scan} WHERE {where}").to_arrow_table()

    def polars(self, table, where="true"):
        options = {"AWS_ENDPOINT_URL": f"https://{self.endpoints['polars']}"}
        code = self.example("polars", table).replace(")", ", storage_options=options)")
        frame = eval(code, {"polars": polars, "options": options})
        return (
            (frame if where == "true" else frame.filter(polars.sql_expr(where)))
            .collect()
            .to_arrow()
        )

    def deltalake(self, table, where="true"):
        options = {"AWS_ENDPOINT_URL": f"https://{self.endpoints['deltalake']}"}
        code = self.example("deltalake", table).replace("'))", "', storage_options=options))")
        code = code.replace("'SELECT * FROM t'", repr(f"SELECT * FROM t WHERE {where}"))
        return pa.table(eval(code, {"deltalake": deltalake, "options": options}))

    def spark(self, table, where="true"):
        frame = eval(self.example("spark", table).splitlines()[-1], {"spark": self.session})
        folder = self.home / f"spark-{uuid.uuid4()}"
        frame.where(where).write.parquet(str(folder))
        return pq.read_table(folder)


class Valve(socketserver.ThreadingTCPServer):
    """Relays one reader's connections, and can hold back its answers once it has had some bytes."""

    daemon_threads, request_queue_size = True, 128

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), None)
        host, port = target.removeprefix("https://").split(":")
        self.target, self.endpoint = (host, int(port)), f"127.0.0.1:{self.server_address[1]}"
        self.close_after(float("inf"))
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close_after(self, count):
        self.passed, self.limit = 0, count
        self.closed, self.opened = threading.Event(), threading.Event()

    def finish_request(self, reader, _):
        with contextlib.suppress(OSError), socket.create_connection(self.target) as gateway:
            threading.Thread(target=self.copy, args=(reader, gateway, False), daemon=True).start()
            self.copy(gateway, reader, True)

    def copy(self, source, sink, is_answer):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.passed += is_answer * len(data)
                if self.passed > self.limit:
                    self.closed.set()
                    self.opened.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def read_everywhere(site, tools, table, expected, where="true"):
    wanted = site.duck.sql(f"FROM expected WHERE {where}").to_arrow_table()
    with ThreadPoolExecutor() as pool:
        reads = {name: pool.submit(read, table, where) for name, read in tools.all.items()}
    for name, read in reads.items():
        assert not read.exception(), f"{name} on {table}: {read.exception()}"
        site.check(f"{name} on {table} where {where}", read.result(), wanted)


def read_across(site, tools, valves, table, old, commit, victim):
    """Every reader has begun before a version commits and a worker dies, and ends after both."""
    for valve in valves.values():
        valve.close_after(site.json("describe", table)["bytes"] // 5)
    with ThreadPoolExecutor() as pool:
        reads = {name: pool.submit(read, table) for name, read in tools.all.items()}
        try:
            for name, valve in valves.items():
                assert valve.closed.wait(200), f"{name}: {reads[name].exception(0)}"
            new = commit()
            site.exchange({"kill": victim})
        finally:
            for valve in valves.values():
                valve.opened.set()
    for name, read in reads.items():
        site.check(f"{name} across a commit to {table}", read.result(), old)
    read_everywhere(site, tools, table, new)
    site.exchange({"start": victim})
    return new


def plain_reads(tools, table):
    duck, folder = tools.connect_duckdb(), f"s3://lazyjoin/{table}/"
    return [
        lambda: duck.sql(f"FROM '{folder}*.parquet'").to_arrow_table(),
        lambda: duck.sql(f"FROM read_parquet('{folder}**', union_by_name=true)").to_arrow_table(),
        lambda: polars.scan_parquet(folder).collect().to_arrow(),
        lambda: polars.scan_parquet(f"{folder}**/*.parquet").collect().to_arrow(),
    ]


def failure(read, *arguments):
    try:
        rows = read(*arguments)
    except Exception as error:
        return str(error)
    raise AssertionError(f"it gave {rows}")


def results(site, tools, valves):
    site.attach_scans(400_000)
    site.attach_parcels(0)
    full, nightly = site.join("full"), site.join("nightly", "--refresh")
    site.attach_parcels(1)
    nightly = site.join("nightly", "--refresh")
    assert site.last_refresh == "incremental"
    for table, expected in [("full", full), ("nightly", nightly)]:
        for where in ["true", "parcel = 4050", "weight < 0 AND hub IS NULL"]:
            read_everywhere(site, tools, table, expected, where)

    added = pa.table(deltalake.DeltaTable("s3://lazyjoin/full").get_add_actions(flatten=True))
    assert (min(added["min.scan"].to_pylist()), max(added["max.scan"].to_pylist())) == (0, 399_999)
    assert sum(added["null_count.hub"].to_pylist()) == full["hub"].null_count > 0
    for read in plain_reads(tools, "full"):
        site.check("a plain read", read(), full)
    for read in plain_reads(tools, "nightly"):
        assert "read-this-table-as-delta" in failure(read)

    # It must not be the worker that the readers talk to.
    gateway = valves["spark"].target[1]
    logs = [next(site.home.glob(f"**/worker*{it}.log")).read_text() for it in range(3)]
    victim = next(number for number, log in enumerate(logs) if f":{gateway}\n" not in log)
    site.attach_parcels(2)
    for table, old, mode in [("full", full, "--replace"), ("nightly", nightly, "--refresh")]:
        read_across(
            site, tools, valves, table, old, lambda t=table, m=mode: site.join(t, m), victim
        )


def other_tables(site, tools):
    def table(name):
        return site.duck.sql(f"FROM {name}").to_arrow_table()

    query = "SELECT i AS id, DATE '2027-01-01' + i::INT % 2 AS day, ['a b', 'c/d=%', NULL][i % 3 + 1] AS hub FROM range(30) t(i)"
    site.run("load", "loaded", site.attach("days", query, ", PARTITION_BY (day, hub)"))
    read_everywhere(site, tools, "days", table("days"))
    read_everywhere(site, tools, "loaded", table("days"), "hub = 'c/d=%'")
    assert listed(site.s3(), "days/") == ["days/part-read-this-table-as-delta.parquet"]

    for rows in ["FROM days WHERE id = 1", "FROM days WHERE id <> 1"]:
        site.run("sql", rows, "--into=appended", "--append", "--partition-by=hub,day")
    for where in ["true", "hub = 'c/d=%' AND day > DATE '2027-01-01'"]:
        read_everywhere(site, tools, "appended", table("days"), where)

    site.attach(
        "typed",
        """SELECT i AS id, i % 2 = 0 AS flag, (i - 50)::TINYINT AS tiny, (i / 3)::FLOAT AS single,
           CASE WHEN i = 7 THEN 'NaN'::DOUBLE ELSE i END AS maybe, (i / 8)::DECIMAL(30, 4) AS price,
           repeat('é', 40 + i::INT) AS "long", encode(i::TEXT) AS raw, [i, NULL] AS list, {'a': i} AS nested,
           TIMESTAMP '2027-01-01 00:00:00.000999' + to_days(i::INT) AS wall FROM range(100) t(i)""",
    )
    site.run("sql", "FROM typed", "--into", "types")
    for where in ["true", "price >= 12.375", "wall > TIMESTAMP '2027-04-10 00:00:00.000500'"]:
        read_everywhere(site, tools, "types", table("typed"), where)
    site.run("sql", "FROM typed WHERE id < 0", "--into", "none")
    read_everywhere(site, tools, "none", table("typed").slice(0, 0))

    site.attach("nanos", "SELECT TIMESTAMP_NS '2027-01-01 00:00:00.000000001' AS seen")
    for read in tools.all.values():
        failure(read, "nanos")
    assert "has nanoseconds" in failure(tools.polars, "nanos")
    site.check("a plain read", plain_reads(tools, "nanos")[0](), table("nanos"))


def a_frame_never_mixes_versions(site, tools):
    """The printed line keeps its version. A plain frame gives the newest, or fails if its partitions differ."""

    def sums(frame):
        return tuple(frame.selectExpr("sum(p)", "sum(q)", "sum(s.l[0].a)").first())

    def replace(rows, columns):
        query = f"SELECT * FROM pool WHERE id < {rows}"
        site.run(
            "sql",
            query,
            "--into=moved",
            "--replace",
            *[f"--partition-by={columns}"][: len(columns)],
        )
        return rows, 2 * rows, rows

    site.attach(
        "pool",
        "SELECT i AS id, i % 3 AS p, i % 5 AS q, {'l': [{'a': 1}]} AS s FROM range(150) t(i)",
    )
    layouts = ["p", "p", "q", "q,p", "p,q", "p", "", "q"]
    before = replace(15, layouts[0])
    kept = eval(tools.example("spark", "moved").splitlines()[-1], {"spark": tools.session})
    for night, (old, new) in enumerate(itertools.pairwise(layouts), 2):
        plain = tools.session.read.format("delta").load("s3a://lazyjoin/moved")
        assert sums(plain) == before, old
        before = replace(15 * night, new)
        if sorted(old) == sorted(new):
            assert sums(plain) == before
        else:
            assert "SCHEMA_CHANGE_SINCE_ANALYSIS" in failure(sums, plain), (old, new)
    assert sums(kept) == (15, 30, 15)
    site.run("sql", "DELETE FROM moved WHERE id = 7")
    rows = site.duck.sql("FROM pool WHERE id < 120 AND id <> 7").to_arrow_table()
    read_everywhere(site, tools, "moved", rows)


def every_tool(options, home):
    with Site(options, home) as site:
        names = ["duckdb", "polars", "deltalake", "spark"]
        valves = {name: Valve(site.keys["endpoints"][0]) for name in names}
        tools = Tools(options, site, {name: it.endpoint for name, it in valves.items()})
        try:
            other_tables(site, tools)
            a_frame_never_mixes_versions(site, tools)
            results(site, tools, valves)
        finally:
            tools.session.stop()


CASES = {"tools": every_tool}
