"""Writes the Delta tables in this folder with Spark 4.1.4 and delta-spark 4.4.1.

Usage: python make.py FOLDER_OF_DELTA_JARS

Beside each table, NAME.parquet holds the rows that Spark reads from it. The tables are committed
because only Spark writes these features, and starting it would take most of the test's time.
"""

import glob
import os
import shutil
import sys

from pyspark.sql import SparkSession

HERE = os.path.dirname(os.path.abspath(__file__))
spark = (
    SparkSession.builder.master("local[1]")
    .config("spark.driver.extraClassPath", os.path.abspath(sys.argv[1]) + "/*")
    .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
    .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
    .config("spark.sql.session.timeZone", "UTC")
    .config("spark.sql.shuffle.partitions", 1)
    .config("spark.databricks.delta.snapshotPartitions", 1)
    .config("spark.hadoop.parquet.block.row.count.limit", 2500)
    .config("spark.sql.parquet.compression.codec", "zstd")
    .config("spark.ui.enabled", False)
    .getOrCreate()
)


def history(name, *statements):
    shutil.rmtree(f"{HERE}/{name}", ignore_errors=True)
    for statement in statements:
        spark.sql(statement.replace("$t", f"delta.`{HERE}/{name}`"))
    expect(name)


def expect(name, version=""):
    out = f"{HERE}/{name}{version}.parquet"
    rows = spark.read.format("delta").load(f"{HERE}/{name}{version}").coalesce(1)
    rows.write.parquet(out + ".tmp")
    os.replace(glob.glob(out + ".tmp/*.parquet")[0], out)
    shutil.rmtree(out + ".tmp")


# Several row groups to a file, of which one is deleted entirely. The change data feed leaves a
# column in the rewritten files that is not the table's.
history(
    "deleted",
    """CREATE TABLE $t (id LONG, text STRING, at TIMESTAMP, list ARRAY<INT>) USING delta
       TBLPROPERTIES (delta.enableDeletionVectors = true, delta.enableChangeDataFeed = true,
                      delta.checkpointPolicy = 'v2', delta.checkpointInterval = 3)""",
    """INSERT INTO $t SELECT id, IF(id % 100 = 7, 'not a number', STRING(id % 50)),
       timestamp_micros(id % 9 * 1000000000000001), IF(id % 5 = 0, NULL, array(INT(id % 3), NULL))
       FROM range(8000)""",
    "DELETE FROM $t WHERE id % 100 = 7",
    "DELETE FROM $t WHERE id BETWEEN 2400 AND 5100",
    "UPDATE $t SET text = '-1' WHERE id % 1000 = 1",
)
expect("deleted", "@v2")

for mode in ["name", "id"]:
    history(
        f"mapped-by-{mode}",
        f"""CREATE TABLE $t (id LONG, a STRING, b STRING, gone INT, day DATE,
            s STRUCT<x: INT, y: ARRAY<STRING>>, l ARRAY<STRUCT<p: ARRAY<INT>, q: INT>>) USING delta
            PARTITIONED BY (day)
            TBLPROPERTIES (delta.columnMapping.mode = '{mode}', delta.enableDeletionVectors = true)""",
        """INSERT INTO $t SELECT id, 'a' || id, 'b' || id, id, IF(id < 6, DATE '2027-01-01', NULL),
           IF(id % 4 = 0, NULL, struct(INT(id), array('y', 'z'))),
           slice(array(struct(array(1, 2), INT(id)), NULL, struct(array(), NULL)), 1, id % 4)
           FROM range(12)""",
        "ALTER TABLE $t RENAME COLUMN a TO `was a`",
        "ALTER TABLE $t RENAME COLUMN b TO a",
        "ALTER TABLE $t RENAME COLUMN day TO `the day`",
        "ALTER TABLE $t RENAME COLUMN s.x TO z",
        "ALTER TABLE $t DROP COLUMN gone",
        "ALTER TABLE $t ADD COLUMNS (gone STRING, s.x STRING FIRST, l.element.r ARRAY<LONG>)",
        """INSERT INTO $t VALUES (20, 'a', 'b', DATE '2027-01-02', struct('x', 1, array('y')),
           array(struct(array(3), 4, array(5L))), 'back')""",
        "DELETE FROM $t WHERE id IN (2, 9)",
    )

WIDER = dict(id="LONG", tiny="INT", real="DOUBLE", whole="DOUBLE", price="DECIMAL(22, 4)", count="DECIMAL(12, 2)",
             day="TIMESTAMP_NTZ", **{"list.element": "LONG", "m.value": "DOUBLE"})
history(
    "widened",
    """CREATE TABLE $t (id INT, tiny BYTE, real FLOAT, whole INT, price DECIMAL(5, 2), count INT, day DATE,
       list ARRAY<SHORT>, m MAP<STRING, FLOAT>) USING delta
       TBLPROPERTIES (delta.enableTypeWidening = true, 'delta.feature.timestampNtz' = 'supported')""",
    """INSERT INTO $t VALUES (-1, -8, -0.1, -7, -1.25, -3, DATE '1969-12-31', array(-1, NULL), map('k', 0.3)),
       (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""",
    *(f"ALTER TABLE $t ALTER COLUMN {column} TYPE {wider}" for column, wider in WIDER.items()),
    """INSERT INTO $t VALUES (5000000000, 300, 0.1, 0.5, 123456789.1234, 0.25, TIMESTAMP_NTZ '2027-01-01 01:02:03',
       array(5000000000), map('k', 0.3))""",
)

history(
    "partitioned",
    """CREATE TABLE $t (id LONG, s STRING, i INT, b BOOLEAN, d DECIMAL(20, 2), f DOUBLE, t TIMESTAMP)
       USING delta PARTITIONED BY (s, i, b, d, f, t)""",
    """INSERT INTO $t VALUES (1, 'a/b=c %41', -1, true, -1.5, 1e20, TIMESTAMP '2027-01-01 01:02:03.456789'),
       (2, '01', 2, false, 0, 0.5, TIMESTAMP '1969-01-01'), (3, 'null', NULL, NULL, NULL, NULL, NULL)""",
)

for checksum in glob.glob(f"{HERE}/**/*.crc", recursive=True, include_hidden=True):
    os.remove(checksum)
