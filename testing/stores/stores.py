"""Runs the same joins against each store, on a local cluster. `deltalake` reads the results, and DuckDB judges them.

`./test-stores` installs the servers and runs this with the binary, their folder, and the stores to test.
"""

import contextlib
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
from deltalake import DeltaTable, write_deltalake

from servers import SERVERS, Store

sys.path.append(str(Path(__file__).resolve().parents[1] / "testbed/checker"))
from peak_memory import PeakMemory

BINARY, TOOLS = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
MEMORY_MIB = 64
EXCESS_MIB = 64


def write_tables(home):
    """One key has 12 MB of rows that do not compress, so a segment of the result is uploaded in parts."""
    duckdb.sql(f"""
        COPY (SELECT i % 3 AS day, CASE WHEN i % 97 > 0 THEN i * 7 % 1500 END AS id, hash(i)::HUGEINT::DOUBLE AS noise FROM range(9000) t(i))
        TO '{home}/scans' (FORMAT parquet, PARTITION_BY day);
        COPY (SELECT 200 + i % 1600 AS id, 'city ' || i AS city FROM range(1800) t(i)) TO '{home}/parcels.parquet';
        COPY (SELECT 300::BIGINT AS id, (hash(i) >> 1)::BIGINT AS noise FROM range(1500000) t(i)) TO '{home}/big.parquet' (ROW_GROUP_SIZE 2000000)""")


def lazyjoin(env, line, code=0, words=""):
    outcome = subprocess.run([BINARY, *line.split()], env=os.environ | env, capture_output=True, text=True, timeout=900)
    assert code in (None, outcome.returncode) and words in outcome.stderr + outcome.stdout, f"`{line}` gave {outcome.returncode}: {outcome.stderr}"
    return outcome.returncode


@contextlib.contextmanager
def cluster(env):
    """Yields the variables of a client, which has no credentials. Afterwards it checks the workers' peak memory."""
    command = [BINARY, "local", "--workers=3", f"--memory={MEMORY_MIB}MiB", "--threads=2"]
    with subprocess.Popen(command, env=os.environ | env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as local:
        try:
            variables = dict(re.match(r"export (\w+)='?([^'\n]*)", local.stdout.readline()).groups() for _ in range(2))
            workers = (line.split()[-1] for line in local.stderr if re.match(r"\s*worker", line))
            peaks = [PeakMemory(int(next(workers))) for _ in range(3)]
            yield variables
            peak_mib = max(peak.kib() for peak in peaks) >> 10
            assert peak_mib <= MEMORY_MIB + EXCESS_MIB, f"a worker took {peak_mib} MiB"
            print(f"  the largest worker took {peak_mib} MiB")
        finally:
            local.terminate()


def assert_same(seen, query):
    columns = ", ".join(seen.column_names)
    for one, other in [("seen", f"({query})"), (f"({query})", "seen")]:
        assert not duckdb.sql(f"SELECT {columns} FROM {one} EXCEPT ALL SELECT {columns} FROM {other}").limit(1).fetchall(), query
    assert seen.num_rows > 0 and len(seen.column_names) == len(duckdb.sql(query).columns), query


def check_reading(store, home, client):
    for file in home.rglob("*.parquet"):
        store.put(f"in/{file.relative_to(home)}", file.read_bytes())
    joined = f"SELECT * FROM '{home}/scans/*/*.parquet' JOIN '{home}/parcels.parquet' USING (id)"
    cases = [(f"{url}/in/scans/", joined) for url in [store.url, *store.aliases]]
    cases.append((f"{store.url}/in/sc*/day={{0,2}}/*.parquet", f"{joined} WHERE day <> 1"))
    for scans, query in cases:
        lazyjoin(client, f"join {scans} {store.url}/in/parcels.parquet --on id --into joined --replace")
        with tempfile.TemporaryDirectory() as folder:
            lazyjoin(client, f"export joined {folder}/out")
            assert_same(duckdb.sql(f"FROM '{folder}/out/*.parquet'").to_arrow_table(), query)
    if store.url.startswith("hdfs://"):
        # Both the name node and lazyjoin list a level in pages of about a thousand.
        for number in range(1100):
            store.put(f"long/{number}.{'parquet' if number % 100 == 99 else 'txt'}", (home / "parcels.parquet").read_bytes())
        lazyjoin(client, f"attach long {store.url}/long/*.parquet", words="11 files")
        store.put("emptied/_delta_log/gone", b"x")
        store.delete("emptied/_delta_log/gone")
        lazyjoin(client, f"attach emptied {store.url}/emptied", 2, "it has no version")
    lazyjoin(client, f"attach absent {store.url}/in/absent", 2, "no Parquet")


def check_writing(store, home, client):
    def table(folder):
        url, options = store.for_deltalake(folder)
        return DeltaTable(url, storage_options=options)

    def rows(folder):
        return table(folder).to_pyarrow_dataset().to_table()

    url, parcels = store.url, f"'{home}/parcels.parquet'"
    lazyjoin(client, f"join {url}/in/big.parquet {url}/in/parcels.parquet --on id --how semi --into {url}/big")
    assert_same(rows("big"), f"FROM '{home}/big.parquet'")

    # With no cluster, each command is a writer of its own, so only the store keeps two from writing one version.
    joined = f"SELECT * FROM '{home}/scans/*/*.parquet' JOIN {parcels} USING (id)"
    join = f"join {url}/in/scans {url}/in/parcels.parquet --on id --into {url}/out --replace --threads 1"
    lazyjoin(store.env, join)
    codes = []
    while codes.count(0) < 10:
        codes += ThreadPoolExecutor().map(lambda _: lazyjoin(store.env, join, code=None), range(4))
        assert set(codes) <= {0, 1} and 0 in codes[-4:], codes
    assert table("out").version() == codes.count(0), f"{codes} made version {table('out').version()}"
    assert_same(rows("out"), joined)
    print(f"  of {len(codes)} racing writers, {codes.count(1)} lost and said so")

    theirs, options = store.for_deltalake("theirs")
    write_deltalake(theirs, duckdb.sql(f"FROM {parcels}").to_arrow_table(), storage_options=options)
    for folder in ["out", "theirs"]:
        into = f"{store.aliases[0] if store.aliases else url}/{folder}-again"
        lazyjoin(client, f"join {url}/{folder} {url}/in/parcels.parquet --on id --how semi --into {into}")
        assert_same(rows(f"{folder}-again"), joined if folder == "out" else f"FROM {parcels}")

    env, words = store.refusal
    lazyjoin(store.env | env, f"join {home}/scans {home}/parcels.parquet --on id --into {url}/refused", 2, words)
    assert not DeltaTable.is_deltatable(*store.for_deltalake("refused"))


def check_syncs(store, home):
    """The data nodes have Hadoop's defaults, with which they sync only what a client asks them to."""
    def added_by(write):
        before = store.syncs()
        write()
        return [now - then for now, then in zip(store.syncs(), before)]

    for kind in ["delta", "iceberg"]:
        join = f"join {home}/big.parquet {home}/parcels.parquet --on id --how semi --into {store.url}/synced-{kind} --format {kind}"
        written, synced = added_by(lambda: lazyjoin(store.env, join))
        assert synced >= written > 0, f"{synced} of {written} replicas were synced"
        print(f"  {synced} of {written} replicas were synced")
    assert added_by(lambda: store.put("unsynced", b"x"))[1] == 0


def check_replacements(store, home):
    """Files of two sizes take turns under one name, so some read finds another than it has looked up."""
    files = [(home / name).read_bytes() for name in ["parcels.parquet", "scans/day=1/data_0.parquet"]]
    join = f"join {store.url}/turns/x.parquet {home}/parcels.parquet --on id --how semi --replace --threads 1 --into {home}/turns"
    store.put("turns/x.parquet", files[0])
    with ThreadPoolExecutor(4) as pool:
        joins = [pool.submit(lazyjoin, store.env, f"{join}/{number}", None) for number in range(300)]
        while not joins[-1].done():
            for file in files:
                store.put("next", file)
                store.rename("next", "turns/x.parquet")
    assert {it.result() for it in joins} <= {0, 2}, {it.result() for it in joins}


def check_dead_data_node(store, home, client):
    """The name node goes on choosing the dead node for ten minutes, so every pipeline of three has it."""
    for name in ["big", "parcels"]:
        store.put(f"{name}.parquet", (home / f"{name}.parquet").read_bytes())
    store.stop_data_node()
    for folder, env in [("alone", store.env), ("on-cluster", client)]:
        inputs = f"{store.url}/big.parquet {store.url}/parcels.parquet"
        lazyjoin(env, f"join {inputs} --on id --how semi --into {store.url}/{folder} --format delta --stall-timeout 60s")
        found = DeltaTable(store.for_deltalake(folder)[0]).to_pyarrow_dataset().to_table()
        totals = "count(*), sum(noise)"
        assert duckdb.from_arrow(found).aggregate(totals).fetchall() == duckdb.read_parquet(f"{home}/big.parquet").aggregate(totals).fetchall()
        files = re.findall(r"\.(?:parquet|json) \d+ bytes, replicated: replication=(\d+).*\n((?:\d+\. .*\n)+)", report := store.fsck(folder))
        assert {(wanted, live) for wanted, blocks in files for live in re.findall(r"Live_repl=(\d+)", blocks)} == {("3", "2")}, report


def check_rewrites(store: Store, home: Path, client: dict[str, str]) -> None:
    """A file of an attached table gets other bytes of the same length, and its old time."""
    assert store.rewrite and store.retouch
    store.put("rewritten/plain/0.parquet", data := (home / "parcels.parquet").read_bytes())
    write_deltalake(home / "logged", duckdb.read_parquet(f"{home}/parcels.parquet").arrow())
    for file in (home / "logged").rglob("*.*"):
        store.put(f"rewritten/logged/{file.relative_to(home / 'logged')}", file.read_bytes())
    [logged] = (home / "logged").glob("*.parquet")
    for table, name, content in [("plain", "0.parquet", data), ("logged", logged.name, logged.read_bytes())]:
        key, join = f"rewritten/{table}/{name}", "join rewritten rewritten --on id --how semi --into twice --replace"
        for is_in_place in [False, True]:
            lazyjoin(client, f"attach rewritten {store.url}/rewritten/{table} --replace")
            store.retouch(key)
            lazyjoin(client, join)
            store.rewrite(key, content.replace(b"version", b"Version"), is_in_place)
            lazyjoin(client, join, 2, f"{key}` has changed or gone")


def check_pinning(store, home, client):
    key, file = "in/scans/day=1/data_0.parquet", home / "scans/day=1/data_0.parquet"
    into = f"{store.url}/unpublished" if store.for_deltalake else "unpublished"
    # The same length, so that only the version can tell.
    for change in [lambda: store.put(key, file.read_bytes().replace(b"DuckDB", b"duckDB")), lambda: store.delete(key)]:
        lazyjoin(client, f"attach scans {store.url}/in/scans --replace")
        change()
        lazyjoin(client, f"join scans {store.url}/in/parcels.parquet --on id --into {into}", 2, f"{key}` has changed or gone")
    assert not (store.for_deltalake and DeltaTable.is_deltatable(*store.for_deltalake("unpublished")))


for name in sys.argv[3:] or SERVERS:
    for server in SERVERS[name]:
        print(server.__name__, flush=True)
        with tempfile.TemporaryDirectory() as home, tempfile.TemporaryDirectory() as server_home:
            write_tables(home := Path(home))
            with server(TOOLS, Path(server_home)) as store, cluster(store.env) as client:
                if store.syncs:
                    check_syncs(store, home)
                check_reading(store, home, client)
                if store.for_deltalake:
                    check_writing(store, home, client)
                check_pinning(store, home, client)
                if store.rewrite:
                    check_rewrites(store, home, client)
                if store.rename:
                    check_replacements(store, home)
                if store.stop_data_node:
                    check_dead_data_node(store, home, client)
print("All passed.")
