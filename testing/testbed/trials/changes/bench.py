"""A cluster, and a DuckDB that has what each of its tables should."""

import argparse
import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
from cluster import Cluster

Case = Callable[[argparse.Namespace, Path], None]


class Bench(Cluster):
    def __init__(
        self, options: argparse.Namespace, home: Path, memory_mib: int = 64, workers: int = 3
    ) -> None:
        for folder in ["input", "lake"]:
            (home / folder).mkdir()
        super().__init__(options.binary, home, workers, memory_mib, f"--shared={home}/lake")
        self.duck = duckdb.connect(config={"threads": 2, "max_temp_directory_size": "1GB"})
        self.duck.execute("SET TimeZone = 'UTC'")

    def start(self, *words: object, alone: bool = False) -> subprocess.Popen[str]:
        env = self.env | ({"LAZYJOIN_COORDINATORS": ""} if alone else {})
        command = [self.binary, *map(str, words), "--json"]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        return subprocess.Popen(command, env=env, cwd=self.home, text=True, **pipes)

    def json(self, *words: object, code: int = 0, says: str = "", alone: bool = False) -> Any:
        found, report = ended(self.start(*words, alone=alone))
        assert found == code and says in report.get("error", ""), (words, found, report)
        return report

    def write(self, query: str, options: str = "") -> Path:
        folder = self.home / "input" / str(time.monotonic_ns())
        folder.mkdir()
        target = folder if "PARTITION_BY" in options else folder / "0.parquet"
        self.duck.execute(f"COPY ({query}) TO '{target}' (FORMAT parquet{options})")
        return folder

    def load(self, name: str, query: str, options: str = "") -> None:
        self.duck.execute(f"CREATE OR REPLACE TABLE {name} AS {query}")
        self.run("load", name, self.write(f"FROM {name}", options), "--replace")

    def cat(self, table: str, *flags: str) -> pa.Table:
        stream = subprocess.check_output([self.binary, "cat", table, *flags], env=self.env)
        return pa.ipc.open_stream(stream).read_all()

    def exported(self, table: str) -> pa.Table:
        folder = self.home / "exported"
        shutil.rmtree(folder, ignore_errors=True)
        self.run("export", table, folder)
        rows = f"FROM read_parquet('{folder}/**/*.parquet', hive_partitioning = true)"
        return self.duck.sql(rows).to_arrow_table()

    def check(self, what: object, found: pa.Table, expected: str, typed: bool = True) -> None:
        """`expected` is a table of DuckDB's. Unless `typed`, what is found is cast to its columns."""
        self.duck.register("found", found)
        wanted = self.duck.sql(f"FROM {expected}")
        columns = list(zip(wanted.columns, map(str, wanted.types), strict=False))
        if typed:
            seen = self.duck.sql("FROM found")
            assert list(zip(seen.columns, map(str, seen.types), strict=False)) == columns, (
                what,
                found.schema,
            )
        assert found.num_columns == len(columns), (what, found.schema)
        items = ", ".join(f'"{name}"::{kind}' for name, kind in columns)
        rows = [f"SELECT {items} FROM {table}" for table in ["found", expected]]
        extra, missing = (
            self.duck.sql(f"{a} EXCEPT ALL {b} LIMIT 3") for a, b in [rows, rows[::-1]]
        )
        extra, missing = (it.to_arrow_table().to_pylist() for it in [extra, missing])
        assert (extra, missing) == ([], []), (what, "extra", extra, "missing", missing)

    def stored_files(self) -> set[tuple[int, int]]:
        """The inodes and sizes of the workers' files, which a file keeps under a new name."""
        inodes = set()
        for path in self.home.glob("**/store/**/*.parquet"):
            with contextlib.suppress(FileNotFoundError):
                found = path.stat()
                inodes.add((found.st_ino, found.st_size))
        return inodes


def ended(process: subprocess.Popen[str]) -> tuple[int, Any]:
    output, _ = process.communicate(timeout=600)
    return process.returncode, json.loads(output.splitlines()[-1])
