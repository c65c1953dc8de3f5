"""Joins one night's scans to the parcels. Run it as often as you like: it joins each night once.

Usage: python nightly.py [YYYY-MM-DD]
"""

import sys
from datetime import UTC, datetime

import lazyjoin

night = sys.argv[1] if len(sys.argv) > 1 else f"{datetime.now(UTC):%Y-%m-%d}"
try:
    client = lazyjoin.Client()
    scans = client.attach(
        f"scans_{night}",
        f"scans/{night}",
        min_copies=2,  # Every file lies on two workers, so one that is down stops nothing.
        replace=True,
        job_id=client.job_id_for(f"attach-{night}"),
    )
    enriched = client.join(
        scans.table,
        "parcels",
        on="parcel_id",
        how="left",
        into=f"enriched_{night}",
        replace=True,
        job_id=client.job_id_for(f"enrich-{night}"),
    )
except lazyjoin.LazyjoinError as error:
    sys.exit(f"{type(error).__name__} ({error.kind}): {error}")
print(f"job {enriched.job_id} committed {enriched.table}: {enriched.rows:,} rows")
