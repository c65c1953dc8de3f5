"""A cluster whose workers serve S3, with tables whose rows DuckDB works out from the same inputs."""

import json
import time

import boto3
import botocore.config
import botocore.exceptions
import duckdb
from cluster import Cluster

BUCKET = "lazyjoin"
PARCELS = 20_000


class Site(Cluster):
    def __init__(self, options, home, *worker_args, memory_mib=256):
        (home / "input").mkdir()
        args = ["--s3-listen=127.0.0.1:0", *worker_args]
        super().__init__(options.binary, home, 3, memory_mib, *args)
        self.duck = duckdb.connect(config={"threads": 2, "max_temp_directory_size": "1GB"})
        self.duck.execute("SET TimeZone = 'UTC'")
        self.keys = self.json("keys", "s3", "routing")
        assert len(self.keys["endpoints"]) == 3, self.keys

    def json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").splitlines()[-1])

    def attach(self, name, query, options=""):
        folder = self.home / "input" / f"{name}-{time.monotonic_ns()}"
        folder.mkdir()
        target = folder if "PARTITION_BY" in options else folder / "0.parquet"
        self.duck.execute(f"COPY ({query}) TO '{target}' (FORMAT parquet{options})")
        self.duck.execute(f"CREATE OR REPLACE TABLE {name} AS {query}")
        self.run("attach", name, folder.name, "--replace")
        return folder

    def attach_scans(self, rows):
        self.attach(
            "scans",
            f"""SELECT i AS scan, (hash(i) % {PARCELS})::BIGINT AS parcel, DATE '2027-01-01' + (i % 9)::INT AS day,
                TIMESTAMPTZ '2027-01-01 00:00:00.000001+00' + to_seconds(i) AS seen, md5(i::TEXT) AS note
                FROM range({rows}) t(i)""",
        )

    def attach_parcels(self, night):
        """Each night changes one parcel in fifty, and takes away a few."""
        self.attach(
            "parcels",
            f"""SELECT i AS parcel, CASE WHEN i % 50 < {night} THEN -i ELSE i END / 4 AS weight,
                nullif('hub ' || i % 7, 'hub 3') AS hub FROM range({3 * night}, {PARCELS}) t(i)""",
        )

    def join(self, into, mode="--replace", *more):
        """Returns the rows that the table must now have."""
        summary = self.json("join", "scans", "parcels", "--on=parcel", "--into", into, mode, *more)
        self.last_refresh = summary.get("refresh")
        return self.duck.sql("FROM scans JOIN parcels USING (parcel)").to_arrow_table()

    def check(self, what, found, expected):
        assert sorted(found.column_names) == sorted(expected.column_names), (what, found.schema)
        columns = ", ".join(f'"{name}"' for name in expected.column_names)
        query = f"SELECT {columns} FROM found EXCEPT ALL SELECT {columns} FROM expected LIMIT 3"
        wrong = self.duck.sql(query).to_arrow_table().to_pylist()
        assert (found.num_rows, wrong) == (expected.num_rows, []), (what, found.num_rows, wrong)

    def s3(self, keys=None, endpoint=0, **config):
        """A client that makes one attempt at each request."""
        keys = keys or self.keys
        return boto3.session.Session().client(
            "s3",
            endpoint_url=keys["endpoints"][endpoint],
            aws_access_key_id=keys["access_key_id"],
            aws_secret_access_key=keys["secret_access_key"],
            region_name=keys["region"],
            verify=keys["ca_file"],
            config=botocore.config.Config(retries={"total_max_attempts": 1}, **config),
        )

    def stored_files(self):
        return sorted(self.home.glob("**/store/**/*.parquet"))


def listed(s3, prefix, **options):
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix, **options)
    return [it["Key"] for page in pages for it in page.get("Contents", [])]


def get(s3, key, **options):
    return s3.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read()


def refusal(request, *arguments, **options):
    """The status and the message with which a request fails, or `None` if it succeeds."""
    try:
        request(*arguments, **options)
    except botocore.exceptions.ClientError as error:
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        return (
            f"{status} {error.response['Error']['Code']} {error.response['Error'].get('Message')}"
        )
    return None


def wait_for(condition):
    deadline = time.monotonic() + 120
    while not (found := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.1)
    return found
