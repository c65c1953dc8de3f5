"""Has lazyjoin write to Delta tables that Spark defined, and Spark read them back and go on with them.

Usage: python read_back.py LAZYJOIN FOLDER_OF_DELTA_JARS EMPTY_FOLDER

It needs Spark 4.1.4 and delta-spark 4.4.1, and is run by hand. `writing.py` is the test that always runs.
"""

import os
import subprocess
import sys

from pyspark.sql import SparkSession

BINARY, JARS, FOLDER = map(os.path.abspath, sys.argv[1:])
os.chdir(FOLDER)
spark = (
    SparkSession.builder.master("local[2]")
    .config("spark.driver.extraClassPath", JARS + "/*")
    .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
    .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
    .config("spark.sql.session.timeZone", "Asia/Tokyo")
    .config("spark.sql.shuffle.partitions", 1)
    .config("spark.databricks.delta.snapshotPartitions", 1)
    .config("spark.ui.enabled", False)
    .getOrCreate()
)
COLUMNS = """id, int(id % 4) AS part, element_at(array('a b', 'c/d=%41', 'é', NULL), int(id % 4) + 1) AS hub,
    date_add(date'2027-01-01', int(id % 4)) AS day, timestamp_micros(1800000000000001 + id % 4) AS hour,
    timestamp_micros(1800000000000000 + id * 7) AS at, CAST(id / 7 AS DECIMAL(30, 9)) + 123456789012345678 AS price,
    if(id % 8 = 1, double('NaN'), id / 10) AS kg, float(id / 10) AS small, repeat('ü', 40) || id AS long,
    named_struct('a', id, 'b', string(id)) AS pair, array(id) AS list, map('k', id) AS tags"""
spark.sql(f"SELECT {COLUMNS} FROM range(0, 200, 1, 1)").write.parquet("old")
spark.sql(f"SELECT {COLUMNS} FROM range(200, 400, 1, 1) WHERE id % 4 < 3").write.parquet("new")
old, new = spark.read.parquet("old"), spark.read.parquet("new")
# Each holds for rows at the very edge of some file's statistics.
FILTERS = [
    "kg > 1000",
    "small >= float(39.8) OR small <= float(20.1)",
    "at >= timestamp_micros(1800000000000000 + 398 * 7)",
    "price >= CAST(398 / 7 AS DECIMAL(30, 9)) + 123456789012345678",
    "long >= repeat('ü', 40) || 398",
    "pair.a = 200 OR hub IS NULL",
    "hub = 'c/d=%41' AND day = '2027-01-02' AND hour = timestamp_micros(1800000000000002)",
]


def write(name, *flags):
    join = [BINARY, "join", "new", "new", "--on=id", "--how=semi", "--format=delta", f"--into={name}"]
    subprocess.run([*join, *flags], check=True, capture_output=True)


def check(name, expected, filters=()):
    found = spark.read.format("delta").load(f"{FOLDER}/{name}")
    for condition in ["true", *filters]:
        rows = [sorted(map(str, it.where(condition).collect())) for it in (found, expected)]
        assert rows[0] == rows[1] and rows[0], f"{name}, {condition}: {len(rows[0])} for {len(rows[1])}"
    print(name, "reads back", flush=True)


write("created", "--partition-by=hub,day,hour")
check("created", new, FILTERS)

features = {
    "delta.enableDeletionVectors": "true",
    "delta.enableRowTracking": "true",
    "delta.enableInCommitTimestamps": "true",
    "delta.checkpointPolicy": "v2",
}
for mapping in ["name", "id"]:
    table = f"delta.`{FOLDER}/{mapping}`"
    options = {**features, "delta.columnMapping.mode": mapping}
    old.write.format("delta").options(**options).partitionBy("part").save(f"{FOLDER}/{mapping}")
    spark.sql(f"ALTER TABLE {table} SET TBLPROPERTIES ('delta.enableChangeDataFeed' = 'true')")
    spark.sql(f"DELETE FROM {table} WHERE id % 5 = 0")
    kept = old.where("id % 5 <> 0 AND part = 3")
    write(mapping, "--replace-partitions")
    check(mapping, kept.union(new), FILTERS)
    changes = spark.sql(f"SELECT _change_type, count(*) FROM table_changes('{table}', 3) GROUP BY 1")
    assert dict(changes.collect()) == {"delete": 120, "insert": 150}

    # The last of these writes version 10, and a checkpoint.
    for flag in ["--replace-partitions"] * 6 + ["--append"]:
        write(mapping, flag)
    check(mapping, kept.union(new).union(new))
    ids = spark.sql(f"SELECT count(DISTINCT _metadata.row_id), count(*) FROM {table}").first()
    assert tuple(ids) == (340, 340)
    spark.sql(f"DELETE FROM {table} WHERE id % 7 = 0")
    spark.sql(f"OPTIMIZE {table}")
    check(mapping, kept.union(new).union(new).where("id % 7 <> 0"))
    write(mapping, "--replace")
    check(mapping, new)
