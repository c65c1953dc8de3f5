"""The tables and statements of each suite. The tables are folders of Parquet files, named as the statements name them."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

# The extension that has the queries is on PyPI only for an earlier release of DuckDB.
TPCDS_PACKAGES = ["tpcgen-cli==4.0.0", "duckdb==1.5.5", "duckdb-extension-tpcds==1.5.5"]
PRINT_QUERIES = """
import duckdb, importlib.resources, json
extension = next(importlib.resources.files("duckdb_extension_tpcds").glob("**/*.duckdb_extension"))
duckdb.execute(f"LOAD '{extension}'")
print(json.dumps(dict(duckdb.sql("SELECT 'q' || query_nr, query FROM tpcds_queries()").fetchall())))
"""

SCANS_PER_SCALE = 10_000_000
SCANS_PER_PARCEL = 8
DAYS = 60
MACROS = """
CREATE MACRO draw(i, salt, n) AS (hash(i * 16 + salt) % n)::BIGINT;
CREATE MACRO skewed(i, salt, n) AS floor(pow(draw(i, salt, 1000000) / 1e6, 3) * n)::BIGINT;
CREATE MACRO parcel(n) AS 'PX' || lpad((n * 7919 % 1000000007)::TEXT, 12, '0');
CREATE MACRO depot_of(n) AS 'DEPOT-' || lpad(n::TEXT, 3, '0');
CREATE MACRO service_of(n) AS ['STANDARD', 'EXPRESS', 'ECONOMY', 'FREIGHT', 'SAME_DAY'][n + 1];
"""
# Each file has a day. A scan is of a parcel of the last three days, but one in a hundred has none,
# and as many are of ten test parcels.
SCANS = """
SELECT i AS scan_id,
    CASE draw(i, 0, 100) WHEN 0 THEN NULL WHEN 1 THEN parcel(draw(i, 1, 10))
        ELSE parcel(greatest({day} - 2, 0) * {parcels} + draw(i, 1, 3 * {parcels})) END AS parcel_id,
    DATE '2026-01-02' + {day} AS day, day + to_milliseconds(draw(i, 2, 86400000)) AS scanned_at,
    depot_of(skewed(i, 3, 600)) AS depot, 'SCANNER-' || draw(i, 4, 20000) AS scanner,
    ['SORTED', 'LOADED', 'ARRIVED', 'PICKED_UP', 'DELIVERED', 'DELIVERY_FAILED'][least(draw(i, 5, 21) // 4, 5) + 1] AS status,
    nullif(draw(i, 6, 30000), 0) / 1000 AS measured_kg
FROM range({day} * {scans}, ({day} + 1) * {scans}) AS r(i)"""
PARCELS = """
SELECT parcel(i) AS parcel_id, TIMESTAMP '2026-01-01' + to_days({day}) + to_seconds(draw(i, 7, 86400)) AS created_at,
    skewed(i, 8, 5000)::INT AS postcode, 'City ' || postcode // 3 AS city, service_of(skewed(i, 9, 5)) AS service,
    skewed(i, 10, 100000) AS sender
FROM range({day} * {parcels}, ({day} + 1) * {parcels}) AS r(i)"""
SMALL_TABLES = {
    "depots": "SELECT depot_of(i) AS depot, 'Region ' || i % 12 AS region, ['hub', 'cold', 'air'][:i % 4] AS tags FROM range(600) AS r(i)",
    "routes": "SELECT i::INT AS postcode, (i // 10)::INT AS route_id FROM range(5000) AS r(i)",
    "services": "SELECT service_of(i) AS service, (12 * (i + 1))::INT AS sla_hours FROM range(5) AS r(i)",
    "tariffs": """SELECT service_of(i) AS service, TIMESTAMP '2026-01-01' + to_days(7 * week) AS valid_from,
        valid_from + INTERVAL 7 DAY AS valid_to, (1 + i + week / 10)::DECIMAL(6, 2) AS per_kg FROM range(5) AS r(i), range(12) AS w(week)""",
}


def tpcds(duck: duckdb.DuckDBPyConnection, folder: Path, scale: float) -> dict[str, str]:
    tools = folder / "tools"
    subprocess.run(
        [sys.executable, "-m", "pip", "install", "--quiet", f"--target={tools}", *TPCDS_PACKAGES],
        check=True,
    )
    generate = [str(tools / "bin" / "tpcgen-cli"), "tpcds", "parquet", "-s", str(scale)]
    subprocess.run([*generate, f"--output-dir={folder}"], check=True)
    for file in list(folder.glob("*.parquet")):
        (folder / "input" / file.stem).mkdir(parents=True)
        file.rename(folder / "input" / file.stem / "0.parquet")
    env = os.environ | {"PYTHONPATH": str(tools)}
    return dict(json.loads(subprocess.check_output([sys.executable, "-c", PRINT_QUERIES], env=env)))


def pipeline(duck: duckdb.DuckDBPyConnection, folder: Path, scale: float) -> dict[str, str]:
    def write(table: str, number: int, query: str) -> None:
        (folder / "input" / table).mkdir(parents=True, exist_ok=True)
        file = folder / "input" / table / f"{number}.parquet"
        duck.cursor().execute(f"COPY ({query}) TO '{file}' (COMPRESSION zstd)")

    duck.execute(MACROS)
    scans = int(scale * SCANS_PER_SCALE / DAYS)
    files = [(table, 0, query) for table, query in SMALL_TABLES.items()]
    for day in range(DAYS):
        sizes = {"day": day, "scans": f"{scans}::BIGINT", "parcels": scans // SCANS_PER_PARCEL}
        files += [("scans", day, SCANS.format(**sizes)), ("parcels", day, PARCELS.format(**sizes))]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda it: write(*it), files))
    models = Path(__file__).with_name("pipeline.sql").read_text().split(";")[:-1]
    return dict(it.strip().removeprefix("-- ").split("\n", 1) for it in models)


SUITES = {"tpcds": tpcds, "pipeline": pipeline}
