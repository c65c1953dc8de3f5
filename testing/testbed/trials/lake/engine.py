"""Runs lazyjoin for the Iceberg trials, and compares tables."""

import itertools
import json
import os
import shutil
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq

COMMAND_SECONDS_MAX = 900
NUMBERS = itertools.count()


class Engine:
    """The command with no cluster, unless `env` names one. Every table in the trials has a column `id`."""

    def __init__(self, binary, home, env):
        self.binary, self.home, self.env = binary, home, env
        # An anti join with this table gives all the rows of another.
        self.nothing = home / "nothing.parquet"
        if not self.nothing.exists():
            pq.write_table(pa.table({"id": [-(2**40)]}), self.nothing)

    def using(self, env):
        return Engine(self.binary, self.home, env)

    def start(self, *arguments):
        own = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "PYICEBERG_"))}
        own |= {"HOME": str(self.home), "AWS_EC2_METADATA_DISABLED": "true"}
        return subprocess.Popen([self.binary, *map(str, arguments), "--json"], env=own | self.env, cwd=self.home, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def resources(self):
        return [] if "LAZYJOIN_COORDINATORS" in self.env else ["--memory=256MiB", "--threads=2"]

    def start_copy(self, table, into, *flags):
        resources = [] if "--threads=1" in flags else self.resources()
        nothing = f"file://{self.nothing}" if "LAZYJOIN_COORDINATORS" in self.env else self.nothing
        return self.start("join", table, nothing, "--on=id", "--how=anti", f"--into={into}", *resources, *flags)

    def copy(self, table, into, *flags):
        """Returns the summary."""
        return succeeded(self.start_copy(table, into, *flags))

    def read(self, table, *flags):
        name = f"read{next(NUMBERS)}"
        self.copy(table, name, *flags)
        if "LAZYJOIN_COORDINATORS" in self.env:
            succeeded(self.start("export", name, name))
        rows = pq.read_table(self.home / name)
        shutil.rmtree(self.home / name)
        return rows

    def refuses(self, table, words, *flags, into=None):
        """Returns the message, which must have these words."""
        into = into or f"refused{next(NUMBERS)}"
        existed = (self.home / into).exists()
        message = failed(self.start_copy(table, into, *flags), words)
        assert existed or not (self.home / into).exists(), f"{into} was left behind"
        return message


def succeeded(process):
    out, errors = process.communicate(timeout=COMMAND_SECONDS_MAX)
    assert process.returncode == 0, f"{process.args} ended with {process.returncode}: {errors}"
    return json.loads(out.splitlines()[-1])


def failed(process, words):
    out, errors = process.communicate(timeout=COMMAND_SECONDS_MAX)
    assert process.returncode in (1, 2) and words in errors, f"{process.args} should have failed with `{words}`, but ended with {process.returncode}: {errors}"
    return out + errors


def assert_same(found, wanted, what):
    """The order of rows and of columns does not matter."""
    assert sorted(found.column_names) == sorted(wanted.column_names), f"{what}: the columns are {found.column_names}, not {wanted.column_names}"
    ours, theirs = (sorted(map(repr, table.select(wanted.column_names).to_pylist())) for table in (comparable(found), comparable(wanted)))
    if ours != theirs:
        extra, missing = sorted(set(ours) - set(theirs)), sorted(set(theirs) - set(ours))
        raise AssertionError(f"{what}: {len(ours)} rows, not {len(theirs)}; extra {extra[:2]}; missing {missing[:2]}")


def comparable(table):
    """Libraries spell UTC differently, and Python's own types cannot hold nanoseconds."""

    def plain(column):
        if isinstance(column.type, pa.BaseExtensionType):
            return column.cast(column.type.storage_type)
        return column.cast(pa.int64()) if pa.types.is_timestamp(column.type) else column

    return pa.table([plain(column) for column in table.columns], names=table.column_names)


def spark_rows(spark, query, home):
    folder = home / f"spark{next(NUMBERS)}"
    spark.sql(query).coalesce(1).write.parquet(str(folder))
    rows = pq.read_table(folder)
    shutil.rmtree(folder)
    return rows
