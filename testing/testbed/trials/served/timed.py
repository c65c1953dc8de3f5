"""One reader of `testbed reads`. For each line of JSON it reads a Delta table with a new DuckDB, and answers with a line.

A request has `url`, `filter`, and the variables that say where S3 is. With `share`, it takes only every so-manieth file.
"""

import importlib.resources
import json
import os
import sys
import time

import deltalake
import duckdb


def connect():
    db = duckdb.connect(config={"threads": 4, "autoinstall_known_extensions": False})
    for name in ["httpfs", "delta"]:
        package = importlib.resources.files(f"duckdb_extension_{name}")
        db.execute(f"LOAD '{next(package.glob('**/*.duckdb_extension'))}'")
    scheme, endpoint = os.environ["AWS_ENDPOINT_URL"].split("://")
    db.execute(
        "CREATE SECRET (TYPE s3, KEY_ID ?, SECRET ?, ENDPOINT ?, USE_SSL ?, URL_STYLE 'path', REGION ?)",
        [
            *(os.environ[f"AWS_{it}"] for it in ["ACCESS_KEY_ID", "SECRET_ACCESS_KEY"]),
            *(endpoint, scheme == "https", os.environ["AWS_REGION"]),
        ],
    )
    db.execute("SET ca_cert_file = ?", [os.environ["SSL_CERT_FILE"]])
    db.execute("SET enable_progress_bar = false")
    return db


for line in sys.stdin:
    request = json.loads(line)
    os.environ.update(request["env"])
    url, db, began = request["url"], connect(), time.monotonic()
    source = f"delta_scan('{url}')" if url.startswith("s3:") else f"'{url}/*.parquet'"
    if share := request.get("share"):
        files = sorted(deltalake.DeltaTable(url).file_uris())
        source = f"read_parquet({files[share[0] :: share[1]]})"
    digest = f"SELECT count(*), coalesce(sum(hash(*COLUMNS(*)) % 1000003), 0) FROM {source}"
    rows, total = db.sql(f"{digest} WHERE {request['filter']}").fetchone()
    print(json.dumps([time.monotonic() - began, rows, total]), flush=True)
