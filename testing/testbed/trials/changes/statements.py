"""`INSERT`, `DELETE`, `UPDATE` and `MERGE`, on the cluster's tables and on Delta and Iceberg tables."""

import argparse
import subprocess
from collections import Counter
from functools import partial
from pathlib import Path
from typing import Any

import deltalake
import pyarrow as pa
from pyiceberg.table import StaticTable

from .bench import Bench, Case, ended
from .drawn import Drawing, rows

KINDS = ["cluster", "partitioned", "delta", "iceberg", "alone"]


class Target:
    """The table `t`. The kind `alone` is a Delta table, with no cluster."""

    def __init__(self, bench: Bench, kind: str, query: str) -> None:
        self.bench, self.kind, self.folder = bench, kind, bench.home / "lake" / "t"
        self.is_stored, self.is_alone = kind in KINDS[:2], kind == "alone"
        self.flags = [] if self.is_stored else [f"--table=t={self.folder.as_uri()}/"]
        self.flags += ["--sole-writer", "--format=iceberg"] * (kind == "iceberg")
        self.source("first", query)
        bench.duck.execute("CREATE TABLE t AS FROM first")
        into = ["--into=t" if self.is_stored else f"--into={self.folder.as_uri()}/"]
        by = ["--partition-by=day"] * (kind != "cluster")
        bench.json("sql", "FROM first", *self.flags, *into, *by, alone=self.is_alone)

    def source(self, name: str, query: str) -> None:
        self.bench.load(name, query)
        if self.is_alone:
            others = [it for it in self.flags if not it.startswith(f"--table={name}=")]
            self.flags = [*others, f"--table={name}={self.bench.write(query)}"]

    def start(self, statement: str, *flags: str) -> subprocess.Popen[str]:
        return self.bench.start("sql", statement, *self.flags, *flags, alone=self.is_alone)

    def run(self, statement: str, *flags: str, **expected: Any) -> Any:
        return self.bench.json(
            "sql", statement, *self.flags, *flags, alone=self.is_alone, **expected
        )

    def apply(self, statement: str, *flags: str) -> Any:
        report, [(count,)] = (
            self.run(statement, *flags),
            self.bench.duck.execute(statement).fetchall(),
        )
        assert report["rows" if statement.startswith("INSERT") else "changed_rows"] == count, (
            statement,
            count,
            report,
        )
        self.check(statement)
        return report

    def check(self, what: object) -> None:
        self.bench.check(what, self.read(), "t", typed=self.is_stored)

    def read(self) -> pa.Table:
        if self.is_stored:
            return self.bench.cat("t")
        return (
            self.iceberg().scan().to_arrow()
            if self.kind == "iceberg"
            else deltalake.DeltaTable(self.folder).to_pyarrow_table()
        )

    def iceberg(self) -> StaticTable:
        return StaticTable.from_metadata(str(self.folder))

    def files(self) -> set[Any]:
        if self.is_stored:
            return self.bench.stored_files()
        if self.kind == "iceberg":
            return {it.file.file_path for it in self.iceberg().scan().plan_files()}
        return set(deltalake.DeltaTable(self.folder).file_uris())


def history(kind: str, options: argparse.Namespace, home: Path) -> None:
    draw = Drawing(f"{options.seed} {kind}")
    with Bench(options, home, memory_mib=16) as bench:
        table = Target(bench, kind, rows(40_000))
        for step in range(options.steps):
            if step % 3 == 0:
                table.source(
                    "s",
                    rows(
                        draw.choice([0, 9, 9, 700, 6000]),
                        draw.choice([1, 1, 37_000]),
                        draw.choice([30, 5000]),
                    ),
                )
            statement, flags = (
                draw.statement(),
                [f"--job-id=s{step}", *draw.choice([[], ["--lookup-size=0"]])],
            )
            if bench.duck.execute(statement.twice).fetchall():
                table.run(
                    statement.text, *flags, code=1, says="would change a row of its table twice"
                )
                table.check(statement.text)
                continue
            table.apply(statement.text, *flags)
            if draw.random() < 0.3:
                table.run(statement.text, *flags)
                table.check(("repeated", statement.text))
            if bench.duck.execute("SELECT count(*) < 2000 FROM t").fetchall() == [(True,)]:
                table.apply("INSERT INTO t FROM first")


def few_files(kind: str, options: argparse.Namespace, home: Path) -> None:
    """Only the files of the rows that change are written again, and a large one of the cluster's not even then."""
    # A third worker would take over the copies of a disk that a busy machine makes seem slow.
    with Bench(options, home, workers=2 if kind == "cluster" else 3) as bench:
        table = Target(bench, kind, rows(200_000))
        before = table.files()
        assert table.apply("DELETE FROM t WHERE id < 0")["files"] == 0
        if table.is_stored:
            # The stores also had the pieces from which the table was made, until a clean-up.
            files = bench.json("segments", "t")["segments"]
            copies = Counter(2 * [it["bytes"] for it in files])
            lost = copies - Counter(size for _, size in table.files() & before)
            assert files and not lost, lost
            # Placement decides which rows lie in a file that is too small for a vector.
            largest = max(range(len(files)), key=lambda it: files[it]["rows"])
            ids = bench.cat("t", f"--segments={largest}")["id"].to_pylist()
            first, second, third = [it for it in ids if it % 100 != 99][:3]
        else:
            assert table.files() >= before
            first, second, third = 5, 6, 8
        for statement in [
            f"DELETE FROM t WHERE id IN ({first}, {second})",
            f"UPDATE t SET k = 0 WHERE id = {third}",
        ]:
            report = table.apply(statement)
            assert report["rows"] < (2 if table.is_stored else 60_000), report
        assert table.is_stored or len(before - table.files()) == 1, (before, table.files())
        table.apply(
            "MERGE INTO t USING (SELECT 1 AS n) ON false WHEN NOT MATCHED BY SOURCE AND day IS NULL THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (n)"
        )
        assert table.apply("DELETE FROM t")["files"] == 0
        table.apply(
            "WITH s AS (FROM first LIMIT 0) MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN DELETE"
        )
        table.apply(
            "MERGE INTO t USING first AS s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *"
        )


def rivals(kind: str, options: argparse.Namespace, home: Path) -> None:
    """Statements add to the same rows at once, each twice under its id, while a worker dies."""
    with Bench(options, home) as bench:
        table = Target(
            bench, kind, "SELECT i AS id, 0::BIGINT AS n, i % 3 AS day FROM range(30000) AS r(i)"
        )
        add = "UPDATE t SET n = n + {} WHERE id % {} = 0".format
        waiting, failures = [add(10**at, [2, 50][at % 2]) for at in range(4)], 0
        for attempt in range(len(waiting)):
            running = [
                [table.start(it, f"--job-id=r{attempt}-{at}") for _ in range(2)]
                for at, it in enumerate(waiting)
            ]
            if attempt == 0:
                bench.exchange({"kill": 1})
                bench.exchange({"start": 1})
            for statement, twins in zip(waiting.copy(), running, strict=False):
                outcomes = [ended(it) for it in twins]
                if any(code == 0 for code, _ in outcomes):
                    bench.duck.execute(statement)
                    waiting.remove(statement)
                assert {code for code, _ in outcomes} in [{0}, {1}], outcomes
                failures += outcomes[0][0]
            table.check((attempt, waiting))
        assert not waiting, (waiting, failures)


def refusals(options: argparse.Namespace, home: Path) -> None:
    with Bench(options, home) as bench:
        table = Target(bench, "cluster", rows(100))
        bench.run("attach", "theirs", bench.write("FROM t").name)
        feed = home / "lake" / "feed"
        deltalake.write_deltalake(
            feed, pa.table({"n": [1]}), configuration={"delta.enableChangeDataFeed": "true"}
        )
        for statement, says in [
            ("INSERT INTO t FROM first ON CONFLICT DO NOTHING", "ON CONFLICT"),
            ("INSERT OR REPLACE INTO t FROM first", "INSERT OR"),
            ("INSERT INTO t (id, id) VALUES (1, 2)", "two values"),
            ("INSERT INTO t VALUES (1)", "1 values are given for 6 columns"),
            ("INSERT INTO t (k) VALUES ('x')", "x"),
            ("INSERT INTO absent VALUES (1)", "absent"),
            ("DELETE FROM t RETURNING id", "RETURNING"),
            ("DELETE FROM theirs", "is attached"),
            ("DELETE FROM T", "spells `T` as `t`"),
            (f"DELETE FROM '{feed.as_uri()}/'", "change data feed"),
            ("UPDATE t SET tags = 1", "`tags` is Int32 in the result"),
            ("UPDATE t SET other = 1", "no column `other`"),
            ("UPDATE t SET k = id * 4000000000", "4000000000"),
            ("UPDATE t SET k = sum(id)", "SET"),
            (
                "MERGE INTO t USING (SELECT id FROM first) AS s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
                "list the columns",
            ),
            (
                "MERGE INTO t USING first AS s ON t.id = s.id WHEN NOT MATCHED AND t.k = 1 THEN INSERT *",
                "t.k",
            ),
        ]:
            table.run(statement, code=2, says=says)
        table.run("DELETE FROM t", "--into=u", code=2, says="leave out --into")
        table.run("DELETE FROM t", "--dry-run")
        table.check("after the refusals")


CASES: dict[str, Case] = {"statements-refusals": refusals}
for case, kinds in [
    (history, KINDS),
    (few_files, ["cluster", "delta", "iceberg"]),
    (rivals, ["cluster", "delta", "iceberg"]),
]:
    CASES |= {f"statements-{case.__name__}-{kind}": partial(case, kind) for kind in kinds}
