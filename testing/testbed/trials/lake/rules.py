"""Spark defines Delta tables with rules. Given the same rows, it and lazyjoin must write or refuse the same."""

import os
import subprocess

COLUMNS = (
    "id INT, n SMALLINT, f FLOAT, d DECIMAL(8, 2), s STRING, t TIMESTAMP, `a-b` STRUCT<x: INT>"
)
ROWS = [
    "1, 300S, 0.1F, -2.75, ' é%b ', TIMESTAMP '2026-12-31 23:59:59.5', named_struct('x', 1)",
    "2, -7S, 'NaN', 0.5, 'a', TIMESTAMP '1969-03-01 00:00:00', named_struct('x', NULL)",
    "3, NULL, NULL, NULL, NULL, NULL, NULL",
]
# Spark has its JVM's table, which may be old, so these zones have long kept their rules. The Azores skip and repeat midnight.
ZONES = ["America/Los_Angeles", "Atlantic/Azores", "Australia/Lord_Howe", "UTC"]
# Most are at a change of those zones' clocks, or a day before one.
TIMES = [
    "2026-03-07 10:30:00",
    "2026-03-08 10:30:00",
    "2026-03-28 10:30:00",
    "2026-03-29 10:30:00",
    "2026-04-04 15:10:00",
    "2026-10-03 15:45:00",
    "2026-10-24 08:30:00",
    "2026-10-25 08:30:00",
    "2026-10-25 09:30:00",
    "2026-10-31 08:30:00",
    "2026-11-01 08:30:00",
    "2026-11-01 09:30:00",
    "2027-01-01 00:59:59.5",
    "2500-07-01 07:30:00",
]
ROWS += [f"{id}, 1S, 0F, 0, '', TIMESTAMP '{it}Z', NULL" for id, it in enumerate(TIMES, 4)]
GENERATED = {
    "INT": [
        "n * 1000",
        "CAST(d AS INT)",
        "n % 4",
        "year(t)",
        "hour(t)",
        "second(t)",
        "length(s)",
        "nvl(n, -id)",
        "`a-b`.x",
        "CAST(date_format(t, 'yyyyMMdd') AS INT)",
        "dayofweek(t) * 100 + weekofyear(t)",
        "datediff(t, DATE '2020-01-01') + dayofyear(t)",
        "pmod(n, 4) * 10 + mod(n, 4)",
        "CAST(round(d, 1) * 10 AS INT)",
    ],
    "DOUBLE": ["n / 8", "f * 3.5", "greatest(f, 0.1)", "round(n / 100)"],
    "BIGINT": ["CAST(floor(d) AS INT) * 10L + ceil(n / 8)"],
    "DATE": ["CAST(t AS DATE)", "to_date(t)", "trunc(t, 'MM')", "date_add(t, n)"],
    "TIMESTAMP": [
        "date_trunc('MONTH', t)",
        "date_trunc('YY', t)",
        "date_trunc('DAY', t)",
        "date_trunc('HOUR', t)",
        "date_trunc('SECOND', t)",
        "CAST(CAST(t AS DATE) AS TIMESTAMP)",
        "CAST(date_format(t, 'yyyy-MM-dd HH:mm:ss') AS TIMESTAMP)",
        "coalesce(t, DATE '2026-01-01')",
    ],
    "STRING": [
        "date_format(t, 'yyyy-MM-dd-HH')",
        "substring(s, 2, 2)",
        "concat_ws('-', substring(s, 0, 2), right(s, 2), replace(s, 'a', 'b'), n)",
        "upper(concat(s, 'ß'))",
        "lower(s)",
        "concat(trim(s), '\\'', n)",
        'CASE WHEN n > 0 THEN "big" WHEN n < 0 THEN s END',
        "if(n > 0, 'a', 'b')",
    ],
    "BOOLEAN": [
        "f > 0.1",
        "t >= '2026-11-01 01:45:00'",
        "t >= DATE '2026-03-08' AND t <= TIMESTAMP '2026-11-01 10:00:00+01:00'",
        "n IN (300, NULL)",
        "n <=> NULL",
        "s LIKE '%\\\\%%'",
        "isnan(f)",
        "concat(s, '\n') RLIKE '^[a-c]{1,2}$'",
        "s RLIKE '^ .%'",
    ],
}


class Pair:
    """Two tables with one definition, of which Spark writes the first and lazyjoin the second."""

    def __init__(self, trial, name, define):
        self.trial, self.inputs = trial, 0
        self.folders = [trial.home / f"{name}_{writer}" for writer in ["spark", "lazyjoin"]]
        for folder in self.folders:
            define(folder)

    def append(self, query):
        """Returns whether both took the rows."""
        spark, self.inputs = self.trial.spark, self.inputs + 1
        rows = f"{self.folders[0]}_input_{self.inputs}"
        spark.sql(query).write.parquet(rows)
        try:
            spark.read.parquet(rows).write.format("delta").mode("append").save(str(self.folders[0]))
            refusal = None
        except Exception as error:
            refusal = str(error)[:300]
        words = [
            "join",
            rows,
            rows,
            "--on=id",
            "--how=semi",
            f"--into={self.folders[1]}",
            "--append",
        ]
        environment = os.environ | {"LAZYJOIN_COORDINATORS": ""}
        ran = subprocess.run(
            [self.trial.binary, *words],
            capture_output=True,
            text=True,
            env=environment,
            check=False,
        )
        assert ran.returncode == (2 if refusal else 0), (
            f"{query}: {ran.stderr}, and Spark: {refusal}"
        )
        return not refusal

    def change(self, statement):
        """`statement` has `{}` for its table. Returns whether both engines took it."""
        try:
            self.trial.spark.sql(statement.format(f"delta.`{self.folders[0]}`"))
            refusal = None
        except Exception as error:
            refusal = str(error)[:300]
        process = self.trial.engine.start("sql", statement.format(f"'{self.folders[1]}'"))
        errors = process.communicate()[1]
        assert process.returncode == (2 if refusal else 0), (statement, errors, refusal)
        return not refusal

    def assert_same(self, columns="*"):
        read = [
            self.trial.spark.sql(f"SELECT {columns} FROM delta.`{it}` ORDER BY 1").collect()
            for it in self.folders
        ]
        assert read[0] and repr(read[0]) == repr(read[1]), read


def build(trial, folder, columns, more, partitions=()):
    """SQL cannot declare generated and identity columns. `more` has a name, a type and what to make of its builder."""
    spark = trial.spark
    tables = spark._jvm.io.delta.tables.DeltaTable
    builder = tables.create(spark._jsparkSession).location(str(folder))
    builder.addColumns(spark._jvm.org.apache.spark.sql.types.StructType.fromDDL(columns))
    for name, kind, finish in more:
        builder.addColumn(
            finish(tables.columnBuilder(spark._jsparkSession, name).dataType(kind)).build()
        )
    builder.property("lazyjoin.timeZone", spark.conf.get("spark.sql.session.timeZone"))
    builder.partitionedBy(spark._jvm.PythonUtils.toSeq(list(partitions))).execute()


def row(values):
    kinds = ["INT", "SMALLINT", "FLOAT", "DECIMAL(8, 2)", "STRING", "TIMESTAMP", "STRUCT<x: INT>"]
    names = ["id", "n", "f", "d", "s", "t", "`a-b`"]
    columns = ", ".join(
        f"CAST({name} AS {kind}) AS {name}" for name, kind in zip(names, kinds, strict=True)
    )
    return f"SELECT {columns} FROM VALUES ({values}) AS given({', '.join(names)})"


def generated_columns(trial):
    for at, zone in enumerate(ZONES):
        trial.spark.conf.set("spark.sql.session.timeZone", zone)
        generated_columns_of(trial, f"generated{at}")


def generated_columns_of(trial, name):
    texts = [(kind, text) for kind, some in GENERATED.items() for text in some]
    more = [
        (f"g{at}", kind, lambda it, text=text: it.generatedAlwaysAs(text))
        for at, (kind, text) in enumerate(texts)
    ]
    day = f"g{texts.index(('DATE', 'CAST(t AS DATE)'))}"
    pair = Pair(trial, name, lambda folder: build(trial, folder, COLUMNS, more, [day]))
    assert pair.append(" UNION ALL ".join(map(row, ROWS)))
    assert pair.append(f"SELECT *, 300000 AS g0 FROM ({row(ROWS[0])})")
    assert not pair.append(f"SELECT *, 5 AS g0 FROM ({row(ROWS[0])})")
    pair.assert_same()


def constraints_lengths_and_defaults(trial):
    def define(folder):
        trial.spark.sql(
            f"""CREATE TABLE delta.`{folder}` (id INT, n INT, c CHAR(3), v VARCHAR(2), l ARRAY<VARCHAR(1)>)
            USING delta"""
        )
        trial.spark.sql(
            f"ALTER TABLE delta.`{folder}` ADD CONSTRAINT small CHECK (n BETWEEN 0 AND 8)"
        )
        trial.spark.sql(
            f"""ALTER TABLE delta.`{folder}` ADD CONSTRAINT soon
            CHECK (date_add(DATE '2026-01-31', id) <= DATE '2026-01-31' + INTERVAL 1 MONTH)"""
        )

    pair = Pair(trial, "checked", define)
    for values, is_taken in [
        ("1, 8, 'é', 'ab', array('é', NULL)", True),
        ("1, 8, 'a', 'ab ', array('a')", False),
        ("2, 9, 'a', 'a', array('a')", False),
        ("3, CAST(NULL AS INT), 'a', 'a', array('a')", False),
        ("28, 1, 'a', 'a', array('a')", True),
        ("29, 1, 'a', 'a', array('a')", False),
        ("4, 1, 'abcd', 'a', array('a')", False),
        ("5, 1, 'a', 'a', array('a', 'bc')", False),
    ]:
        assert (
            pair.append(f"SELECT * FROM VALUES ({values}) AS given(id, n, c, v, l)") == is_taken
        ), values
    assert pair.change("UPDATE {} SET c = 'z', v = 'y' WHERE id = 1")
    assert not pair.change("UPDATE {} SET c = 'long' WHERE id = 1")
    assert not pair.change("UPDATE {} SET n = 9 WHERE id = 1")
    assert pair.change(
        "MERGE INTO {} AS t USING (SELECT 28 AS id, 'q' AS c) AS s ON t.id = s.id"
        " WHEN MATCHED THEN UPDATE SET c = s.c"
    )
    pair.assert_same()
    for folder in pair.folders:
        table = f"ALTER TABLE delta.`{folder}`"
        trial.spark.sql(
            f"{table} SET TBLPROPERTIES ('delta.feature.allowColumnDefaults' = 'supported')"
        )
        trial.spark.sql(f"{table} ALTER COLUMN n SET DEFAULT 2 + 3")
    assert pair.append("SELECT 6 AS id")
    pair.assert_same()


def identity_columns(trial):
    more = [("number", "BIGINT", lambda it: it.generatedAlwaysAsIdentity(10, -3))]
    pair = Pair(trial, "numbered", lambda folder: build(trial, folder, "id BIGINT", more))
    for _ in range(3):
        assert pair.append("SELECT id FROM range(50)")
        # Each writer goes on from the other's numbers.
        pair.folders.reverse()
    assert not pair.append("SELECT 1L AS id, 7L AS number")
    pair.assert_same("count(DISTINCT number) = 150, max(number) <= 10, max(pmod(number - 10, 3))")
    found = trial.spark.sql(
        f"SELECT count(DISTINCT number) FROM delta.`{pair.folders[0]}`"
    ).first()[0]
    assert found == 150, found


def variants(trial):
    definition = "CREATE TABLE delta.`{}` (id BIGINT, v VARIANT, vs ARRAY<VARIANT>) USING delta"
    pair = Pair(trial, "variants", lambda folder: trial.spark.sql(definition.format(folder)))
    value = """parse_json(if(id = 0, NULL, '{"a": ' || id || ', "b": [true]}'))"""
    assert pair.append(f"SELECT id, {value} AS v, array({value}) AS vs FROM range(300)")
    pair.assert_same("id, to_json(v), to_json(vs)")


def rules_apply_as_in_spark(trial):
    for check in [generated_columns, constraints_lengths_and_defaults, identity_columns, variants]:
        check(trial)
        print(f"ok      {check.__name__.replace('_', ' ')}", flush=True)
