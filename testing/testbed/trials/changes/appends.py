"""`--append`, `--partition-by` and `--replace-partitions` on the cluster's own tables."""

import argparse
import json
import random
from pathlib import Path

from .bench import Bench, Case, ended

PARTITIONS = {
    "day": "DATE '1969-12-30' + nullif({n} % 5, 4)::INT",
    "hub": "['a b', 'c/d=%41', 'é', NULL, 'null', '01'][1 + {n} % 6]",
    "small": "nullif({n} % 4 - 1, 2)::TINYINT",
    "flag": "nullif({n} % 3, 2) = 0",
    "price": "(({n} % 3 - 1) / 4)::DECIMAL(20, 2)",
    "local": "TIMESTAMP '1500-01-01 10:00:00' + to_days({n} % 2)",
    "hour": "TIMESTAMPTZ '2027-01-01 00:00:00.000001+00' + to_hours({n} % 3)",
}


def history(options: argparse.Namespace, home: Path) -> None:
    draw = random.Random(options.seed)
    with Bench(options, home, memory_mib=16) as bench:
        names = draw.sample(sorted(PARTITIONS), len(PARTITIONS))
        for by in [[], names[:1], names[1:3], names[3:5], names[5:]]:
            flags = [f"--partition-by={','.join(by).upper()}"] if by else []
            modes = ["--append", "--replace-partitions" if by else "--append"]
            for step in range(options.steps // 4):
                rows, values = (
                    draw.choice([0, 1, 300, 20_000] if step != 1 else [300, 20_000]),
                    draw.choice([1, 2, 30]),
                )
                n = f"({draw.randrange(30)} + i % {values})"
                columns = ", ".join(
                    f"{it.format(n=n)} AS {name}" for name, it in PARTITIONS.items()
                )
                more = f"i + {step} AS id, md5(i::TEXT) AS note, [i, NULL] AS list"
                bench.load("new", f"SELECT {columns}, {more} FROM range({rows}) AS r(i)")
                mode = draw.choice(modes) if step else "--replace"
                report = bench.json(
                    "sql", "FROM new", "--into=t", mode, *flags[: draw.randrange(2) or not step]
                )
                assert report["rows"] == rows, report
                if mode == "--replace":
                    bench.duck.execute("CREATE OR REPLACE TABLE t AS FROM new LIMIT 0")
                elif mode == "--replace-partitions":
                    same = " AND ".join(f"t.{it} IS NOT DISTINCT FROM new.{it}" for it in by)
                    bench.duck.execute(f"DELETE FROM t USING new WHERE {same}")
                bench.duck.execute("INSERT INTO t FROM new")
                bench.check((by, step, mode), bench.cat("t"), "t")
            bench.json("sql", "FROM t", "--into=copy", "--replace")
            bench.check((by, "scanned"), bench.cat("copy"), "t")
            # DuckDB takes a folder's `null` for a null.
            if "hub" not in by:
                bench.check((by, "exported"), bench.exported("t"), "t", typed=False)


def fitting(options: argparse.Namespace, home: Path) -> None:
    with Bench(options, home) as bench:
        days = "SELECT i AS id, i / 2 AS kg, DATE '2027-01-01' + i::INT % 3 AS day FROM range(90) AS r(i)"
        bench.load("t", days, ", PARTITION_BY day")
        bench.load("one", "SELECT 7 AS n")
        for items in [
            "DATE '2027-01-02' AS DAY, n AS id",
            "n::BIGINT AS id, 1e0 AS kg, NULL::DATE AS day",
        ]:
            bench.json("sql", f"SELECT {items} FROM one", "--into=t", "--replace-partitions")
            bench.duck.execute(
                f"DELETE FROM t WHERE day IN (SELECT day FROM (SELECT {items} FROM one))"
            )
            bench.duck.execute(f"INSERT INTO t BY NAME SELECT {items} FROM one")
            bench.check(items, bench.cat("t"), "t")
        bench.run("attach", "theirs", bench.write(days).name)
        for query, flags, says in [
            ("SELECT n AS other FROM one", "--into=t --append", "`other` is in the result and not"),
            ("SELECT 'x' AS id FROM one", "--into=t --append", "column `id` is Utf8"),
            ("FROM t", "--into=t --append --partition-by=id", "is partitioned by `day`"),
            ("FROM t", "--into=t --partition-by=day", "exists"),
            ("FROM t", "--into=u --partition-by=kg", "cannot partition by the values of `kg`"),
            ("FROM t", "--into=u --partition-by=month(day)", "only whole columns"),
            ("FROM t", "--into=u --partition-by=day --refresh", "leave out --partition-by"),
            ("FROM one", "--into=one --replace-partitions", "needs a partitioned table"),
            ("FROM t", "--into=theirs --append", "is attached"),
            ("FROM t", "--into=u --format=delta", "no --format"),
        ]:
            bench.json("sql", query, *flags.split(), code=2, says=says)
        bench.json(
            "sql",
            "FROM t LIMIT 1",
            "--into=t",
            "--append",
            "--min-rows=2",
            code=1,
            says="has 1 rows",
        )
        bench.check("after the refusals", bench.cat("t"), "t")


def chars(options: argparse.Namespace, home: Path) -> None:
    """A `CHAR` of Spark's stays one, so its comparisons go on ignoring the padding."""
    with Bench(options, home) as bench:
        marker = {"__CHAR_VARCHAR_TYPE_STRING": "char(3)"}
        field = {"name": "c", "type": "string", "nullable": True, "metadata": marker}
        schema = json.dumps({"type": "struct", "fields": [field]})
        metadata = f", KV_METADATA {{'org.apache.spark.sql.parquet.row.metadata': '{schema}'}}"
        bench.load("t", "SELECT unnest(['a', 'b  ', 'c']) AS c", metadata)
        bench.json("sql", "SELECT 'd' AS c", "--into=t", "--append")
        bench.json("sql", "INSERT INTO t VALUES ('e')")
        assert bench.json("sql", "UPDATE t SET c = 'f' WHERE c = 'c'")["changed_rows"] == 1
        for statement in ["INSERT INTO t VALUES ('long')", "UPDATE t SET c = 'long'"]:
            bench.json("sql", statement, code=2, says="long")
        found = bench.json("sql", "FROM t WHERE c IN ('a', 'b', 'd', 'e', 'f') ORDER BY c")
        assert found["values"] == [[f"{it}  "] for it in "abdef"], found


def nights(options: argparse.Namespace, home: Path) -> None:
    """Each day's scans are appended, the oldest are replaced, and the join with them is refreshed."""
    with Bench(options, home) as bench:
        bench.load("parcels", "SELECT i AS parcel, i * 2 AS kg FROM range(3000) AS r(i)")
        bench.duck.execute("CREATE TABLE scans (day DATE, parcel BIGINT, note TEXT)")
        bench.duck.execute(
            "CREATE VIEW joined AS SELECT parcel, * EXCLUDE (parcel) FROM scans JOIN parcels USING (parcel)"
        )
        join = ["join", "scans", "parcels", "--on=parcel", "--into=joined"]
        for night, days in enumerate([range(8), [8], [9], [0]]):
            items = f"DATE '2027-01-01' + d::INT AS day, i % 3100 AS parcel, md5(i::TEXT || {night}) AS note"
            bench.load(
                "new", f"SELECT {items} FROM range(4000) AS r(i), unnest({list(days)}) AS u(d)"
            )
            bench.duck.execute(
                "DELETE FROM scans WHERE day IN (SELECT day FROM new); INSERT INTO scans FROM new"
            )
            mode = "--replace-partitions" if days == [0] else "--append"
            append = [
                "sql",
                "FROM new",
                "--into=scans",
                mode,
                "--partition-by=day",
                f"--job-id=n{night}",
            ]
            bench.json(*append)
            report = bench.json(*join, "--refresh")
            assert report["refresh"] == ("incremental" if night else "full"), report[
                "refresh_reason"
            ]
            bench.check(night, bench.cat("joined"), "joined", typed=False)
            if night == 0:
                first = append
            assert bench.json(*first)["rows"] == 32_000
        bench.load(
            "parcels",
            "SELECT i AS parcel, i * 2 + (i % 90 = 0)::INT AS kg FROM range(3000) AS r(i)",
        )
        assert bench.json(*join, "--refresh")["refresh"] == "incremental"
        bench.json(*join, "--append")
        bench.check(
            "beside struck rows",
            bench.cat("joined"),
            "(FROM joined UNION ALL FROM joined)",
            typed=False,
        )


def rivals(options: argparse.Namespace, home: Path) -> None:
    """Appends overlap, one worker dies meanwhile, and another's disk is lost afterwards."""
    with Bench(options, home) as bench:
        bench.load("new", "SELECT i AS id, i % 4 AS part FROM range(5000) AS r(i)")
        query = "SELECT id, part, {} AS job FROM new".format
        flags = ["--into=t", "--append", "--partition-by=part"]
        running = [
            bench.start("sql", query(job), *flags, f"--job-id=j{job}") for job in [*range(6), 0, 1]
        ]
        outcomes = [ended(running[0])]
        bench.exchange({"kill": 1})
        outcomes += map(ended, running[1:])
        assert [code for code, _ in outcomes] == [0] * 8, outcomes
        bench.exchange({"start": 1})
        bench.exchange({"kill": 0})
        bench.check("all once", bench.cat("t"), f"({' UNION ALL '.join(map(query, range(6)))})")


CASES: dict[str, Case] = {
    f"appends-{it.__name__}": it for it in [history, fitting, chars, nights, rivals]
}
