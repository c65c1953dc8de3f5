"""Writes sample tables: FOLDER/parcels/, and one night's scans as FOLDER/scans/YYYY-MM-DD/.

Usage: python make_sample.py FOLDER [YYYY-MM-DD]
"""

import random
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

PARCELS = 100_000
# Some scans are of parcels that nobody registered.
PARCELS_SCANNED = 101_000
SCAN_FILES = 4
SCANS_PER_FILE = 250_000
CITIES = ["Accra", "Bergen", "Cusco", "Dhaka", "Evora"]

folder = Path(sys.argv[1])
night = sys.argv[2] if len(sys.argv) > 2 else f"{datetime.now(UTC):%Y-%m-%d}"
day_before = datetime.fromisoformat(night) - timedelta(days=1)


def write(path: Path, table: pa.Table) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path)
    print(f"{path}: {table.num_rows:,} rows")


random.seed(0)
parcels = {
    "parcel_id": pa.array(range(PARCELS)),
    "city": pa.array(random.choices(CITIES, k=PARCELS)),
    "grams": pa.array(random.choices(range(50, 30_000), k=PARCELS)),
}
write(folder / "parcels" / "0.parquet", pa.table(parcels))

moments = [day_before + timedelta(seconds=second) for second in range(24 * 60 * 60)]
for file in range(SCAN_FILES):
    scans = {
        "parcel_id": pa.array(random.choices(range(PARCELS_SCANNED), k=SCANS_PER_FILE)),
        "scanned_at": pa.array(random.choices(moments, k=SCANS_PER_FILE)),
        "event": pa.array(random.choices(["sorted", "loaded", "delivered"], k=SCANS_PER_FILE)),
    }
    write(folder / "scans" / night / f"{file}.parquet", pa.table(scans))
