"""s3_reader.py TOOL TABLE SECONDS: reads a served table with an unmodified tool, and writes it to stdout as Arrow.

A tool that can hold a table open waits so many seconds before it reads the rows. The environment says where S3 is.
"""

import importlib.resources
import os
import sys
import time
from typing import Any

import deltalake
import duckdb
import polars
import pyarrow as pa


def read(tool: str, url: str, seconds: float) -> Any:
    if tool == "DuckDB":
        db = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
        for name in ["httpfs", "delta"]:
            package: Any = importlib.resources.files(f"duckdb_extension_{name}")
            db.execute(f"LOAD '{next(package.glob('**/*.duckdb_extension'))}'")
        names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_ENDPOINT_URL"]
        db.execute(
            "CREATE SECRET (TYPE s3, KEY_ID ?, SECRET ?, REGION ?, ENDPOINT ?, URL_STYLE 'path')",
            [os.environ[it].removeprefix("https://") for it in names],
        )
        db.execute("SET ca_cert_file = ?", [os.environ["SSL_CERT_FILE"]])
        return db.sql(f"FROM delta_scan('{url}')").to_arrow_table()
    table = deltalake.DeltaTable(url)
    time.sleep(seconds)
    if tool == "Polars":
        return polars.scan_delta(table).collect().to_arrow()
    return pa.table(deltalake.QueryBuilder().register("t", table).execute("SELECT * FROM t"))


rows = read(sys.argv[1], f"s3://lazyjoin/{sys.argv[2]}", float(sys.argv[3]))
with pa.ipc.new_stream(sys.stdout.buffer, rows.schema) as stream:
    stream.write(rows)
