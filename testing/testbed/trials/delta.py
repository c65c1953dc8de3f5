"""Spark and `deltalake` take Delta tables through random histories, and lazyjoin must read each version as they do."""

import argparse
import datetime
import random
import tempfile
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from lake.engine import Engine, assert_same, spark_rows
from lake.histories import VALUES, History
from lake.rules import rules_apply_as_in_spark
from lake.spark import start_session
from lake.statements import change_with_lazyjoin
from nights.formats import spark_reads_and_vacuums_a_refreshed_delta_table

SETTINGS = {
    "sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
    "sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
    "databricks.delta.snapshotPartitions": 1,
    # This truncates some of the minimums and maximums.
    "databricks.io.skipping.stringPrefixLength": 2,
}


class SparkHistory(History):
    """It shares the changes that both table formats spell alike with the history of an Iceberg table."""

    writing_flags = []

    def __init__(self, trial, seed):
        super().__init__(trial, "folder", 0, seed)
        self.folder = self.for_lazyjoin = trial.home / f"history_{seed}"
        self.name = f"delta.`{self.folder}`"
        self.mapping = ["none", "name", "id"][seed % 3]

    def run(self, rounds):
        columns = {self.new_name(): kind for kind in VALUES}
        # Spark writes a binary partition value as text, and cannot read all of them back.
        self.sources = set(self.random.sample([name for name, kind in columns.items() if kind != "binary"], self.random.randrange(3)))
        properties = {
            "columnMapping.mode": self.mapping,
            "enableDeletionVectors": "true",
            "enableTypeWidening": "true",
            "checkpointInterval": 4,
            "checkpointPolicy": self.random.choice(["classic", "v2"]),
            "checkpoint.writeStatsAsJson": self.random.choice(["true", "false"]),
        }
        self.sql(
            f"CREATE TABLE $ (id bigint NOT NULL, {', '.join(map(' '.join, columns.items()))}, nest struct<a: int, b: string>, items array<struct<x: int>>, tags map<string, float>) USING delta"
            + f" PARTITIONED BY ({', '.join(sorted(self.sources))})" * bool(self.sources)
            + f" TBLPROPERTIES ({', '.join(f'''delta.{name} = '{value}' ''' for name, value in properties.items())})"
        )
        self.append()
        steps = [self.append, self.delete, self.merge, self.add_column, self.reorder, self.widen, self.change_file_format]
        steps += [self.drop_column, self.rename, self.change_nested] if self.mapping != "none" else []
        for number in range(rounds):
            later = [self.compact, self.update, self.restore, self.clone] if number else []
            for step in self.random.sample(steps + later, len(steps + later)):
                step()
            self.check()
            change_with_lazyjoin(self)

    def check(self):
        earlier = self.random.randrange(self.latest_version())
        reads = [("", "", "true"), (f"@v{earlier}", f"VERSION AS OF {earlier}", "true")]
        for suffix, version, where in reads + [("", "", self.condition()) for _ in range(self.trial.filters)]:
            found = self.trial.engine.read(f"{self.folder}{suffix}", *[f"--left-where={where}"] * (where != "true"))
            self.spark.conf.set("spark.sql.parquet.writeLegacyFormat", False)
            self.spark.conf.set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
            # The random number keeps Spark from pruning, so that the two cannot share a mistake.
            wanted = spark_rows(self.spark, f"SELECT * FROM {self.name} {version} WHERE if(rand() < 2, {where}, false)", self.trial.home)
            assert_same(found, wanted, f"{self.name}{suffix} where {where}, after\n  " + "\n  ".join(self.log) + "\n")

    def undoing(self):
        before = self.latest_version()
        return lambda: self.spark.sql(f"RESTORE TABLE {self.name} TO VERSION AS OF {before}")

    def latest_version(self):
        return max(int(file.name.split(".")[0]) for file in (self.folder / "_delta_log").glob("*.json"))

    def change_file_format(self):
        """Later files have the lists, maps, decimals and timestamps of Hive and of early releases of Spark."""
        self.spark.conf.set("spark.sql.parquet.writeLegacyFormat", self.mapping == "none")
        self.spark.conf.set("spark.sql.parquet.outputTimestampType", "INT96")
        self.append()

    def compact(self):
        self.sql("OPTIMIZE $")

    def restore(self):
        self.delete()
        self.sql(f"RESTORE TABLE $ TO VERSION AS OF {self.latest_version() - 1}")

    def clone(self):
        """The history goes on in a table whose log names the first one's files and deletion vectors."""
        self.folder = self.for_lazyjoin = self.folder.with_name(self.folder.name + " c")
        original, self.name = self.name, f"delta.`{self.folder}`"
        self.sql(f"CREATE TABLE $ SHALLOW CLONE {original}")
        self.delete()


def deltalake_history(trial, seed, rounds):
    choose, folder = random.Random(seed), trial.home / f"deltalake_{seed}"
    partition_by, extra, log = choose.sample(["day", "hub"], choose.randrange(3)), [], []

    def rows():
        start = choose.randrange(1000)
        ids = range(start, start + 100)
        moment = datetime.datetime(1969, 12, 31, tzinfo=datetime.UTC)
        return pa.table(
            {
                "id": ids,
                "day": [datetime.date(2027, 1, 1 + id // 40) for id in ids],
                "hub": [[None, "a/b=c %41", "Zürich", "z" * 70 + "\U0001f4e6"][id // 90 % 4] for id in ids],
                "seen": [moment + datetime.timedelta(microseconds=id * 180_000_001) for id in ids],
            }
            | {name: [id % 5 or None for id in ids] for name in extra}
        )

    def append():
        write_deltalake(folder, rows(), mode="append", schema_mode="merge", partition_by=partition_by)

    def add_column():
        extra.append(f"extra{len(extra)}")
        append()

    def delete():
        DeltaTable(folder).delete(f"id % 9 = {choose.randrange(9)}")

    def merge():
        DeltaTable(folder).merge(rows(), "s.id = t.id", source_alias="s", target_alias="t").when_matched_update({"hub": "'merged'"}).when_not_matched_insert_all().execute()

    def compact():
        DeltaTable(folder).optimize.compact()

    def checkpoint():
        DeltaTable(folder).create_checkpoint()

    append()
    steps = [append, append, add_column, delete, merge, compact, checkpoint]
    for _ in range(rounds):
        for step in choose.sample(steps, len(steps)):
            log.append(step.__name__)
            step()
        latest = DeltaTable(folder).version()
        filters = [f"id >= {choose.randrange(1000)}", "hub IS NULL", f"hub > '{'z' * 70}'", "day = DATE '2027-01-10' OR id < 200", "seen <= TIMESTAMP '1970-01-01 00:00:00.000480'", "extra0 IS NULL"]
        for version, where in [(choose.randrange(latest), "true"), (latest, "true")] + [(latest, it) for it in filters]:
            # The filter runs on a copy with no statistics.
            everything = pa.table(QueryBuilder().register("t", DeltaTable(folder, version=version)).execute("SELECT * FROM t").read_all())
            pq.write_table(everything, copy := folder.with_suffix(".parquet"), write_statistics=False)
            wanted = everything if where == "true" else trial.engine.read(copy, f"--left-where={where}")
            assert_same(trial.engine.read(f"{folder}@v{version}", f"--left-where={where}"), wanted, f"{folder}@v{version} where {where}, after {log}")
    print(f"ok      history {seed} of deltalake", flush=True)


def rare_types(trial):
    """Spark reads lazyjoin's copy, since no other library has these types."""
    spark, folder = trial.spark, trial.home / "rare"
    columns = """id, parse_json(if(id = 0, NULL, '{"a": ' || id || '}')) AS v, array(parse_json('true')) AS vs, NULL AS nothing"""
    spark.sql(f"CREATE TABLE delta.`{folder}` USING delta AS SELECT {columns} FROM range(5)")
    spark.sql(f"ALTER TABLE delta.`{folder}` SET TBLPROPERTIES (delta.enableVariantShredding = true)")
    spark.sql(f"INSERT INTO delta.`{folder}` SELECT {columns} FROM range(5, 500)")
    trial.engine.copy(folder, "rare-copy")
    found, wanted = (spark.sql(f"SELECT id, to_json(v), to_json(vs), nothing IS NULL FROM {it} ORDER BY id").collect() for it in [f"parquet.`{folder}-copy`", f"delta.`{folder}`"])
    assert found == wanted, f"{found} is not {wanted}"
    print("ok      variants and void", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["--binary", "--spark", "--jars"]:
        parser.add_argument(name, required=True, help="the testbed supplies this")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--histories", type=int, default=1, help="how many tables each writer takes through a random history")
    parser.add_argument("--rounds", type=int, default=2, help="how often each kind of change occurs in a history")
    parser.add_argument("--filters", type=int, default=3, help="how many random filters are tried after each of Spark's rounds")
    parser.add_argument("--statements", type=int, default=1, help="how many statements lazyjoin applies after each of Spark's rounds")
    options = parser.parse_args()
    warnings.simplefilter("ignore")

    seeds = range(options.seed, options.seed + options.histories)
    with tempfile.TemporaryDirectory(prefix="lazyjoin-delta-") as home, ThreadPoolExecutor(1) as pool:
        home = Path(home)
        trial = SimpleNamespace(home=home, binary=options.binary, filters=options.filters, statements=options.statements, engine=Engine(Path(options.binary).resolve(), home, {}))
        without_spark = pool.map(lambda seed: deltalake_history(trial, seed, options.rounds), seeds)
        trial.spark = start_session(options.spark, options.jars, home, SETTINGS)
        rare_types(trial)
        rules_apply_as_in_spark(trial)
        spark_reads_and_vacuums_a_refreshed_delta_table(trial)
        for seed in seeds:
            SparkHistory(trial, seed).run(options.rounds)
            print(f"ok      history {seed} of Spark", flush=True)
        list(without_spark)
        trial.spark.stop()


if __name__ == "__main__":
    main()
