"""Writes the tables in this folder with Spark 4.1.4 and delta-spark 4.4.1, and Spark's answers on them.

Usage: python make.py FOLDER_OF_DELTA_JARS

`answers.json` has the arguments of each join, and the rows that Spark gives for it as JSON. The
tables are committed because starting Spark would take most of the tests' time.
"""

import json
import shutil
import sys
from pathlib import Path

from pyspark.sql import SparkSession

HERE = Path(__file__).resolve().parent
spark = (
    SparkSession.builder.master("local[1]")
    .config("spark.driver.extraClassPath", f"{Path(sys.argv[1]).resolve()}/*")
    .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
    .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
    .config("spark.sql.session.timeZone", "UTC")
    .config("spark.sql.shuffle.partitions", 1)
    .config("spark.sql.jsonGenerator.ignoreNullFields", False)
    .config("spark.databricks.delta.snapshotPartitions", 1)
    .config("spark.ui.enabled", False)
    .getOrCreate()
)
answers: list[str] = []


def delta(name: str, definition: str, *inserts: str) -> None:
    shutil.rmtree(HERE / name, ignore_errors=True)
    spark.sql(f"CREATE TABLE delta.`{HERE / name}` {definition}")
    for rows in inserts:
        spark.sql(f"INSERT INTO delta.`{HERE / name}` {rows}")
    spark.read.format("delta").load(str(HERE / name)).createOrReplaceTempView(name)


def answer(arguments: str, query: str) -> None:
    rows = sorted(spark.sql(query).toJSON().collect())
    answers.append(json.dumps([arguments, rows], ensure_ascii=False))


def chars() -> None:
    # Each insert is a file, with statistics of its own. A tab sorts before the padding.
    inserts = [
        "VALUES ('ab', 1, 'ab'), ('ab\\t', 2, 'x')",
        "VALUES ('ab   ', 3, 'ab '), ('é', 4, NULL), ('', 5, ''), (NULL, 6, 'ab'), ('abcde', 7, 'abc')",
        "VALUES ('ab', 8, 'b')",
    ]
    delta("five", "(k char(5), a int, short char(3)) USING delta", *inserts)
    delta(
        "parted",
        "(k char(5), a int, short char(3)) USING delta PARTITIONED BY (k)",
        inserts[0],
        inserts[2],
    )
    others = "VALUES ('ab', 1), ('ab ', 2), ('é', 3), (NULL, 4), ('z', 5)"
    delta("three", "(k char(3), b int) USING delta", others)
    delta("varying", "(k varchar(5), b int) USING delta", others + ", ('ab   ', 6)")
    delta(
        "nested",
        "(a int, s struct<n: decimal(5, 2), c: char(3), t: string>, l array<char(3)>,"
        " m map<char(2), struct<v: varchar(4), c: char(4)>>) USING delta",
        "VALUES (1, (1.5, 'a', 'b'), array('a', NULL, ''), map('k', ('v', 'c'))), (2, NULL, array(), NULL)",
    )
    marker = {"__CHAR_VARCHAR_TYPE_STRING": "char(5)"}
    bare = spark.sql(f"SELECT * FROM {inserts[0]} t(k, a, short)").withMetadata("k", marker)
    bare.write.parquet(str(HERE / "plain"), mode="overwrite")
    spark.read.parquet(str(HERE / "plain")).createOrReplaceTempView("plain")

    for how in ["inner", "left", "right", "full", "semi", "anti"]:
        for left, right in [
            ("five", "three"),
            ("three", "five"),
            ("five", "varying"),
            ("parted", "three"),
            ("varying", "plain"),
        ]:
            answer(
                f"{left} {right} --on k --how {how}",
                f"SELECT * FROM {left} {how} JOIN {right} USING (k)",
            )
    answer("five parted --on k --how semi", "SELECT * FROM five SEMI JOIN parted USING (k)")
    answer(
        "five three --on k<=>k --select a,b", "SELECT a, b FROM five l JOIN three r ON l.k <=> r.k"
    )
    answer(
        "five varying --on lower(k)=k --select a,b",
        "SELECT a, b FROM five l JOIN varying r ON lower(l.k) = r.k",
    )
    answer("nested five --on a --how semi", "SELECT * FROM nested")
    answer("nested three --on s.c=k --how anti", "SELECT * FROM nested ANTI JOIN three ON s.c = k")
    filters = """k = 'ab'; 'ab ' = k; k = 'ab   '; k = 'ab       '; k <=> 'ab'; k <> 'ab'; k > 'ab'; k >= 'ab  '; k <= 'ab'
        k < 'ab'; k < 'ab  !'; k = ''; k = 'é'; k = 'a' || 'b'; k IN ('ab', 'é'); k IN ('ab        ', 'x'); k NOT IN ('ab')
        k BETWEEN 'ab' AND 'ab'; k BETWEEN 'ab' AND 'b'; k LIKE 'ab'; k LIKE 'ab  %'; length(k) = 5; upper(k) = 'AB'
        k || '.' = 'ab   .'; trim(k) = 'ab'; CAST(k AS STRING) = 'ab'; coalesce(k, '') = 'ab'; nullif(k, 'ab') IS NULL
        CASE k WHEN 'ab' THEN true END; 'ab' IN (k); k IN ('ab', short || ''); k = short; k > short; k IN (short)
        k IN ('ab', CAST(NULL AS STRING)); k IS NULL"""
    for table, conditions in [
        ("five", filters),
        ("parted", filters),
        ("plain", filters),
        ("nested", "s.c = 'a'; s.c = 'a  '"),
    ]:
        for condition in map(str.strip, conditions.replace("\n", ";").split(";")):
            answer(
                f"{table} {table} --on a --how semi --select a --left-where `{condition}`",
                f"SELECT a FROM {table} WHERE {condition}",
            )


def defaults() -> None:
    shutil.rmtree(HERE / "defaults", ignore_errors=True)
    spark.sql(f"CREATE TABLE defaults (a int) USING parquet LOCATION '{HERE / 'defaults'}'")
    spark.sql("INSERT INTO defaults VALUES (1)")
    added = r"""i int DEFAULT 3 + 4, l bigint DEFAULT -7, y tinyint DEFAULT 1, f float DEFAULT 1.5, d double DEFAULT 2.5e30,
        n decimal(20, 2) DEFAULT 1.25, t boolean DEFAULT true, s string DEFAULT 'it\'s 100%41 \\', c char(4) DEFAULT 'ab',
        day date DEFAULT DATE '1500-01-02', no int DEFAULT NULL, local timestamp_ntz DEFAULT '2027-01-01 01:02:03.5',
        seen timestamp DEFAULT TIMESTAMP '2027-01-01 00:00:00Z'"""
    spark.sql(f"ALTER TABLE defaults ADD COLUMNS ({added})")
    spark.sql("INSERT INTO defaults (a, i, s, c) VALUES (2, NULL, 'x', 'y')")
    # Only the folder counts. The catalog also knows that `c` is a CHAR, which these files do not say.
    spark.read.parquet(str(HERE / "defaults"), mergeSchema=True).createOrReplaceTempView("defaults")
    columns = "a,i,l,y,f,d,n,t,s,c,day,no"
    answer(f"defaults five --on a --how semi --select {columns}", f"SELECT {columns} FROM defaults")
    answer("defaults five --on i=a --select k", "SELECT k FROM defaults d JOIN five f ON d.i = f.a")
    for condition in ["i IS NULL", "c = 'ab'", "local = '2027-01-01 01:02:03.5'"]:
        answer(
            f"defaults five --on a --select a --left-where `{condition}`",
            f"SELECT a FROM defaults WHERE {condition}",
        )


def stated_char() -> None:
    spark.conf.set("spark.sql.preserveCharVarcharTypeInfo", True)
    spark.sql("SELECT 1 AS a, CAST('ab' AS char(5)) AS k").write.parquet(
        str(HERE / "stated"), mode="overwrite"
    )
    spark.conf.unset("spark.sql.preserveCharVarcharTypeInfo")
    query = f"SELECT a FROM parquet.`{HERE / 'stated'}` WHERE k = 'ab'"
    answer("stated three --on a=b --select a --left-where k='ab'", query)


def intervals() -> None:
    members = "'months', INTERVAL 1 MONTH, 'years', INTERVAL '0-1' YEAR TO MONTH, 'time', INTERVAL '0.000001' SECOND"
    rows = spark.sql(f"SELECT 1 AS a, named_struct({members}) AS s")
    rows.write.parquet(str(HERE / "intervals"), mode="overwrite")


def variants() -> None:
    documents = [
        [
            '{"x": 1, "o": {"p": [1, 2], "q": "s"}}',
            '{"x": 2, "o": {"p": [], "q": null}, "rare": 1.5}',
            None,
        ],
        [
            '{"x": "one", "l": [{"a": true}, {}, null, [1]]}',
            '{"x": "two", "l": [{"a": false}]}',
            "null",
        ],
        ["[1.25, 2.5]", "[123456789012345678901234.5]", '"text"'],
    ]
    inserts = []
    for number, texts in enumerate(documents):
        rows = ", ".join(
            f"({3 * number + at}, {'NULL' if it is None else repr(it)})"
            for at, it in enumerate(texts)
        )
        inserts.append(
            "SELECT a, v, named_struct('n', a, 'v', v) AS s, if(a = 1, array(), array(v, NULL, v)) AS l, map('k', v) AS m"
            f" FROM (SELECT a, parse_json(text) AS v FROM VALUES {rows} t(a, text))"
        )
    shutil.rmtree(HERE / "variants", ignore_errors=True)
    for rows in inserts:
        spark.sql(rows).write.parquet(str(HERE / "variants"), mode="append")
    columns = (
        "a int, v variant, s struct<n: int, v: variant>, l array<variant>, m map<string, variant>"
    )
    properties = "delta.enableVariantShredding = true, delta.columnMapping.mode = 'id'"
    delta("shredded", f"({columns}) USING delta TBLPROPERTIES ({properties})", *inserts)


chars()
defaults()
stated_char()
intervals()
variants()
(HERE / "answers.json").write_text("[\n" + ",\n".join(answers) + "\n]\n")
for pattern in ["*.crc", "_SUCCESS"]:
    for path in HERE.rglob(pattern):
        path.unlink()
