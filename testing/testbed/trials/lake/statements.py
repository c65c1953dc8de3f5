"""lazyjoin changes a table in the middle of its history. Spark says what must come of that, by running the same statement and undoing it."""

import random
from typing import Any

from .engine import assert_same, spark_rows

# Spark casts no value by itself here, so both engines give these the same meaning.
FORMS = [
    "DELETE FROM {t} WHERE id % 7 = {n}",
    "DELETE FROM {t} WHERE id % 2 = 0 AND ({where})",
    "DELETE FROM {t} WHERE {column} IS NULL OR id > {last}",
    "UPDATE {t} SET {column} = NULL WHERE {where}",
    "UPDATE {t} SET id = id + 1000000 WHERE id % 50 = {n}",
    "INSERT INTO {t} SELECT * FROM {s}",
    "INSERT INTO {t} (id, {column}) SELECT id, {column} FROM {s}",
    "MERGE INTO {t} t USING {s} s ON t.id = s.id WHEN MATCHED AND s.id % 3 = 0 THEN DELETE"
    " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
    "MERGE INTO {t} t USING {s} s ON t.id = s.id WHEN MATCHED THEN UPDATE SET {column} = s.{column}, nest = s.nest"
    " WHEN NOT MATCHED THEN INSERT (id, {column}) VALUES (s.id, s.{column})"
    " WHEN NOT MATCHED BY SOURCE AND t.id % 31 = {n} THEN DELETE",
]


def change_with_lazyjoin(history: Any) -> None:
    """It draws from a generator of its own, so that a seed's other steps stay what they are without it."""
    shared, next_id = history.random, history.next_id
    history.random = random.Random(repr(shared.getstate()))
    try:
        for _ in range(history.trial.statements):
            change(history, history.random.choice(FORMS))
    finally:
        history.random, history.next_id = shared, next_id


def change(history: Any, form: str) -> None:
    spark, home, draw = history.spark, history.trial.home, history.random
    everything, last = f"SELECT * FROM {history.name}", history.next_id
    source = home / f"source-{draw.getrandbits(64)}"
    spark.sql(history.rows(last - 30, 60)).write.parquet(str(source))
    column = draw.choice(
        [it for it in history.columns() if it in history.sources] * 4 + [*history.columns()]
    )
    parts = {
        "n": draw.randrange(7),
        "where": history.condition(),
        "column": column,
        "last": last - 40,
    }

    undo = history.undoing()
    spark.sql(form.format(t=history.name, s=f"parquet.`{source}`", **parts))
    wanted = spark_rows(spark, everything, home)
    undo()

    statement = form.format(t="target", s="source", **parts)
    history.log.append(f"lazyjoin {statement}")
    engine, what = history.trial.engine, f"{history.name}, after\n  " + "\n  ".join(history.log)
    tables = [f"--table=target={history.for_lazyjoin}", f"--table=source={source}"]
    process = engine.start("sql", statement, *tables, *history.writing_flags, *engine.resources())
    errors = process.communicate()[1]
    if history.version == 3 and not statement.startswith("INSERT"):
        assert process.returncode == 2 and "version 3" in errors, errors
        return
    assert process.returncode == 0, f"{errors}{what}"
    assert_same(spark_rows(spark, everything, home), wanted, f"Spark's reading of {what}")
    assert_same(engine.read(history.for_lazyjoin), wanted, what)
