"""Runs joins on a lazyjoin cluster, and streams its tables as Arrow.

>>> client = lazyjoin.Client()
>>> client.join("scans", "parcels", on="parcel_id", into="enriched")
>>> enriched = client.read("enriched")
>>> duckdb.sql("SELECT city, count(*) FROM enriched GROUP BY city")

With no cluster, `lazyjoin.join("scans/", "parcels/", on="parcel_id", into="out/")` joins folders.
"""

from lazyjoin import spark
from lazyjoin._client import (
    Client,
    JobOptions,
    JoinOptions,
    LocalJoinOptions,
    LocalRowsOptions,
    LocalSqlOptions,
    RowsOptions,
    SqlOptions,
    join,
    query,
    sql,
)
from lazyjoin._errors import BadInputError, FailedError, LazyjoinError, OutcomeUnknownError
from lazyjoin._progress import Progress, SlowLink
from lazyjoin._records import Job, MatchCounts, Summary, TableDescription, TableStatus
from lazyjoin._table import Table

__all__ = [
    "BadInputError",
    "Client",
    "FailedError",
    "Job",
    "JobOptions",
    "JoinOptions",
    "LazyjoinError",
    "LocalJoinOptions",
    "LocalRowsOptions",
    "LocalSqlOptions",
    "MatchCounts",
    "OutcomeUnknownError",
    "Progress",
    "RowsOptions",
    "SlowLink",
    "SqlOptions",
    "Summary",
    "Table",
    "TableDescription",
    "TableStatus",
    "join",
    "query",
    "spark",
    "sql",
]
