"""Spark takes a table through a random history. lazyjoin must read its snapshots as Spark does, and now and then writes one."""

import io
import random
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from .engine import assert_same, spark_rows
from .statements import change_with_lazyjoin

# The value of each type in the row with the number `n`. Each has few distinct values, so that deletes and partitions match many rows.
VALUES = {
    "int": "cast(n % 7 - 3 as int)",
    "bigint": "n % 11 - 3",
    "float": "cast(n % 5 / 4 as float)",
    "double": "if(n % 13 = 0, double('NaN'), n % 9 / 8)",
    "boolean": "n % 3 = 0",
    "string": "element_at(array('', 'a/b=c %41', 'null', 'Zürich', 'abc', 'abd'), cast(n % 6 + 1 as int))",
    "binary": "unhex(hex(n % 4 * 85))",
    "date": "date_add(date'1969-11-20', cast(n % 5 * 20 as int))",
    "timestamp": "timestamp_micros((n % 6 - 2) * 43200000000 - n % 2)",
    "timestamp_ntz": "cast(timestamp_micros(1798761600000000 + n % 4 * 1800000001) as timestamp_ntz)",
    "decimal(9,2)": "cast((n % 8 - 4) * 1.25 as decimal(9,2))",
    "decimal(22,2)": "cast((n % 8 - 4) * 1.25 as decimal(22,2))",
}
WIDER = {"int": "bigint", "float": "double", "decimal(9,2)": "decimal(22,2)"}
TRANSFORMS = {
    "int": ["{}", "bucket(3, {})", "truncate(2, {})"],
    "bigint": ["bucket(4, {})", "truncate(5, {})"],
    "boolean": ["{}"],
    "string": ["{}", "bucket(3, {})", "truncate(2, {})"],
    "date": ["{}", "year({})", "month({})", "bucket(2, {})"],
    "timestamp": ["{}", "day({})", "hour({})", "month({})"],
    "timestamp_ntz": ["hour({})", "bucket(2, {})"],
    "decimal(9,2)": ["{}", "truncate(200, {})", "bucket(3, {})"],
}
LITERALS = {
    "int": ["-3", "0", "2"],
    "bigint": ["-1", "4", "5"],
    "double": ["0.5", "2.0"],
    "boolean": ["true"],
    "string": ["''", "'abc'", "'ab'", "'Zürich'"],
    "date": ["DATE '1969-12-30'", "DATE '1970-01-19'"],
    "timestamp": ["TIMESTAMP '1970-01-01 00:00:00'", "TIMESTAMP '1969-12-31 11:59:59.999999'"],
    "timestamp_ntz": ["TIMESTAMP '2027-01-01 01:00:00.000002'"],
    "decimal(9,2)": ["-1.25", "2.50"],
    "decimal(22,2)": ["-1.25", "2.50"],
}


class History:
    writing_flags = ["--sole-writer", "--format=iceberg"]

    def __init__(self, trial, catalog, version, seed):
        self.trial, self.spark, self.version, self.random = trial, trial.spark, version, random.Random(seed)
        self.name = f"{catalog}.db.history_{seed}_v{version}"
        self.for_lazyjoin = f"iceberg:{self.name}" if catalog == "lake" else str(trial.home / "warehouse" / self.name.removeprefix("folder.").replace(".", "/"))
        self.next_id, self.names, self.log, self.equality_ids = 0, 0, [], set()
        # Spark cannot drop or retype the source of a partition field, even one that is no longer in use.
        self.sources, self.partition_fields = set(), []

    def run(self, rounds):
        columns = ", ".join(f"{self.new_name()} {kind}" for kind in VALUES)
        modes = "".join(f", 'write.{it}.mode'='merge-on-read'" for it in ["delete", "update", "merge"]) if self.version > 1 else ""
        # SeaweedFS refuses deletion vectors, and some partitions' names, in the bucket of its catalog.
        modes += f", 'write.data.path'='s3://plain/{self.name}'" * self.name.startswith("lake")
        granularity = self.random.choice(["file", "partition"])
        self.sql(f"CREATE TABLE $ (id bigint NOT NULL, {columns}, nest struct<a: int, b: string>, items array<struct<x: int>>, tags map<string, float>) USING iceberg TBLPROPERTIES ('format-version'='{self.version}', 'write.delete.granularity'='{granularity}', 'write.parquet.row-group-size-bytes'='2000'{modes})")
        self.add_partition_field()
        self.append()
        steps = [self.append, self.append, self.delete, self.merge, self.add_column, self.drop_column, self.rename, self.reorder, self.widen, self.change_nested, self.add_partition_field, self.tag, self.write_with_lazyjoin]
        steps += [self.equality_delete, self.equality_delete] if self.version > 1 else []
        steps += [self.add_default] if self.version > 2 else []
        for number in range(rounds):
            later = [self.drop_partition_field, self.compact, self.update, self.upgrade] if number else []
            for step in self.random.sample(steps + later, len(steps + later)):
                step()
            self.check()
            change_with_lazyjoin(self)

    def check(self):
        snapshots = [row[0] for row in self.spark.sql(f"SELECT snapshot_id FROM {self.name}.snapshots ORDER BY committed_at").collect()]
        refs = [row[0] for row in self.spark.sql(f"SELECT name FROM {self.name}.refs WHERE name != 'main' ORDER BY name").collect()]
        earlier = self.random.choice(snapshots)
        reads = [("", "", "true"), (f"@{earlier}", f"VERSION AS OF {earlier}", "true")]
        reads += [(f"@{ref}", f"VERSION AS OF '{ref}'", "true") for ref in refs[-1:]]
        reads += [("", "", self.condition()) for _ in range(self.trial.filters)]
        with ThreadPoolExecutor(2) as pool:
            found = [pool.submit(self.trial.engine.read, self.for_lazyjoin + suffix, *[f"--left-where={where}"] * (where != "true")) for suffix, _, where in reads]
            for rows, (suffix, version, where) in zip(found, reads):
                # The limit keeps the filter from Iceberg's own pruning, which drops NaNs that pass it.
                wanted = spark_rows(self.spark, f"SELECT * FROM (SELECT * FROM {self.name} {version} LIMIT 1000000) WHERE {where}", self.trial.home)
                assert_same(rows.result(), wanted, f"{self.name}{suffix} where {where}, after\n  " + "\n  ".join(self.log) + "\n")

    def condition(self):
        def comparison():
            columns = [it for it in self.columns().items() if it[1] in LITERALS]
            name, kind = self.random.choice([it for it in columns if it[0] in self.sources] * 6 + columns)
            a, b = self.random.choices(LITERALS[kind], k=2)
            return self.random.choice([f"{name} = {a}", f"{name} IN ({a}, {b})", f"{name} < {a}", f"{name} >= {a}", f"{name} > {a}", f"{name} != {a}", f"{name} IS NULL"])

        return self.random.choice(["{}", "{}", "{} OR {}", "{} AND id > 100", "NOT ({})", "{} OR nest.a = 2"]).format(comparison(), comparison())

    def sql(self, statement):
        self.log.append(statement[:150])
        self.spark.sql(statement.replace("$", self.name))

    def table(self):
        return self.spark._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(self.spark._jsparkSession, self.name)

    def undoing(self):
        """Returns a function that takes the table back to where it is now."""
        before = self.table().currentSnapshot().snapshotId()
        return lambda: self.table().manageSnapshots().rollbackTo(before).commit()

    def columns(self):
        """The names and types of the primitive columns, other than `id`."""
        return {name: kind for name, kind in self.spark.table(self.name).dtypes if kind in VALUES and name != "id"}

    def new_name(self):
        self.names += 1
        return f"c{self.names}"

    def rows(self, start, count):
        def value(kind):
            salt = self.random.randrange(1000)
            match kind.typeName():
                case "struct":
                    inner = "named_struct(" + ", ".join(f"'{it.name}', {value(it.dataType)}" for it in kind) + ")"
                case "array":
                    inner = f"slice(array({value(kind.elementType)}, {value(kind.elementType)}), 1, cast(id % 3 as int))"
                case "map":
                    inner = f"map('k', {value(kind.valueType)})"
                case _:
                    inner = VALUES[kind.simpleString()].replace("n %", f"(id + {salt}) %")
            return f"if((id + {salt}) % 17 = 0, null, {inner})"

        values = ["id" if it.name == "id" else f"{value(it.dataType)} AS {it.name}" for it in self.spark.table(self.name).schema]
        self.next_id = max(self.next_id, start + count)
        return f"SELECT {', '.join(values)} FROM range({start}, {start + count}, 1, 1)"

    def append(self):
        self.sql(f"INSERT INTO $ {self.rows(self.next_id, 200)}")

    def write_with_lazyjoin(self):
        """Spark says what the table must hold afterwards, by making the same write itself and rolling it back."""
        from pyspark.sql.functions import lit

        mode = self.random.choice(["--append", "--append", "--replace-partitions", "--replace-partitions", "--replace"])
        rows, undo = self.rows(self.next_id, self.random.choice([2, 60])), self.undoing()
        source = self.trial.home / f"{self.name}.{len(self.log)}"
        self.spark.sql(rows).write.parquet(str(source))
        writer = self.spark.read.parquet(str(source)).writeTo(self.name).option("check-nullability", "false")
        {"--append": writer.append, "--replace-partitions": writer.overwritePartitions, "--replace": lambda: writer.overwrite(lit(True))}[mode]()
        wanted = spark_rows(self.spark, f"SELECT * FROM {self.name}", self.trial.home)
        undo()
        self.log.append(f"lazyjoin {mode}")
        process = self.trial.engine.start_copy(source, self.for_lazyjoin, mode, "--sole-writer")
        errors = process.communicate()[1]
        if mode == "--replace-partitions" and "earlier partitioning" in errors:
            assert len(self.table().specs()) > 2, errors
            return
        assert process.returncode == 0, f"{errors}, after {self.log}"
        assert_same(spark_rows(self.spark, f"SELECT * FROM {self.name}", self.trial.home), wanted, f"{self.name} in Spark, after {self.log}")

    def delete(self):
        self.sql(f"DELETE FROM $ WHERE id % 9 = {self.random.randrange(9)}")

    def update(self):
        self.sql(f"UPDATE $ SET nest = null WHERE id % 10 = {self.random.randrange(10)}")

    def merge(self):
        self.sql(f"MERGE INTO $ t USING ({self.rows(self.next_id - 30, 60)}) s ON t.id = s.id WHEN MATCHED AND s.id % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *")

    def compact(self):
        catalog, table = self.name.split(".", 1)
        self.sql(f"CALL {catalog}.system.rewrite_data_files(table => '{table}', where => 'id < {self.next_id // 2}', options => map('min-input-files', '2'))")
        self.sql(f"CALL {catalog}.system.rewrite_manifests(table => '{table}')")

    def tag(self):
        self.sql(f"ALTER TABLE $ CREATE {self.random.choice(['TAG', 'BRANCH'])} ref{len(self.log):04}")

    def upgrade(self):
        if self.version < 3 and self.random.random() < 0.3:
            self.version += 1
            self.sql(f"ALTER TABLE $ SET TBLPROPERTIES ('format-version'='{self.version}', 'write.delete.mode'='merge-on-read')")

    def add_column(self):
        self.sql(f"ALTER TABLE $ ADD COLUMN {self.new_name()} {self.random.choice(list(VALUES))}")

    def drop_column(self):
        """The new column of the same name must not show the old one's values."""
        name, kind = self.random.choice([it for it in self.columns().items() if it[0] not in self.sources])
        # Spark cannot read a table in which the dropped column of an equality delete has a namesake.
        again = self.new_name() if self.equality_ids and self.table().schema().findField(name).fieldId() in self.equality_ids else name
        self.sql(f"ALTER TABLE $ DROP COLUMN {name}")
        self.sql(f"ALTER TABLE $ ADD COLUMN {again} {kind}")

    def rename(self):
        old, new = self.random.choice(list(self.columns())), self.new_name()
        self.sql(f"ALTER TABLE $ RENAME COLUMN {old} TO {new}")
        self.sources = {new if it == old else it for it in self.sources}

    def reorder(self):
        self.sql(f"ALTER TABLE $ ALTER COLUMN {self.random.choice(list(self.columns()))} FIRST")

    def widen(self):
        for name, kind in self.columns().items():
            if kind in WIDER and self.random.random() < 0.6:
                self.sql(f"ALTER TABLE $ ALTER COLUMN {name} TYPE {WIDER[kind]}")

    def change_nested(self):
        self.sql(f"ALTER TABLE $ ADD COLUMNS (nest.{self.new_name()} date, items.element.{self.new_name()} string)")
        self.sql("ALTER TABLE $ ALTER COLUMN tags.value TYPE double")
        self.sql(f"ALTER TABLE $ RENAME COLUMN nest.{self.spark.table(self.name).schema['nest'].dataType.names[1]} TO {self.new_name()}")

    def add_default(self):
        iceberg = self.spark._jvm.org.apache.iceberg
        types, literal, update = iceberg.types.Types, iceberg.expressions.Expressions.lit, self.table().updateSchema()
        update.addColumn(None, self.new_name(), types.StringType.get(), None, literal("abc"))
        update.addColumn(None, self.new_name(), types.DecimalType.of(9, 2), None, literal("-1.25"))
        update.addColumn(None, self.new_name(), types.DateType.get(), None, literal("1970-01-19"))
        update.addColumn("nest", self.new_name(), types.IntegerType.get(), None, literal(-2))
        update.commit()
        self.log.append("add columns with defaults")

    def add_partition_field(self):
        choices = [it for it in self.columns().items() if it[1] in TRANSFORMS and it[0] not in self.sources]
        if len(self.partition_fields) < 2 and len(self.sources) < 5:
            name, kind = self.random.choice(choices)
            self.sources.add(name)
            self.partition_fields.append(f"part{len(self.log)}")
            self.sql(f"ALTER TABLE $ ADD PARTITION FIELD {self.random.choice(TRANSFORMS[kind]).format(name)} AS {self.partition_fields[-1]}")

    def drop_partition_field(self):
        if self.partition_fields:
            self.sql(f"ALTER TABLE $ DROP PARTITION FIELD {self.partition_fields.pop(0)}")

    def equality_delete(self):
        """Spark writes none, so this commits one as Flink would: for one partition, or for the whole table under the first spec."""
        iceberg, gateway, table = self.spark._jvm.org.apache.iceberg, self.spark.sparkContext._gateway, self.table()
        keys = [name for name, kind in self.columns().items() if kind not in ("float", "double")]
        keys = self.random.choice([["id"], self.random.sample(keys, 1), self.random.sample(keys, 2)])
        ids = [table.schema().findField(name).fieldId() for name in keys]
        self.equality_ids.update(ids)
        rows = spark_rows(self.spark, f"SELECT {', '.join(keys)} FROM {self.name} WHERE id % 17 = {self.random.randrange(17)} ORDER BY id LIMIT {40 if keys == ['id'] else 1}", self.trial.home)
        schema = pa.schema(field.with_metadata({"PARQUET:field_id": str(id)}) for field, id in zip(rows.schema, ids))
        data, path = io.BytesIO(), f"{table.location()}/data/{uuid.uuid4()}.parquet"
        pq.write_table(rows.cast(schema), data, store_decimal_as_integer=True, store_schema=False)
        self.trial.lake.put(path, data.getvalue()) if path.startswith("s3:") else Path(path.removeprefix("file:")).write_bytes(data.getvalue())

        tasks, files = table.newScan().planFiles().iterator(), []
        while tasks.hasNext():
            files.append(tasks.next().file())
        file = self.random.choice(sorted(files, key=lambda it: (it.dataSequenceNumber(), it.partition().toString())))
        is_global = self.random.random() < 0.5
        spec = table.specs().get(0 if is_global else file.specId())
        array = gateway.new_array(gateway.jvm.int, len(ids))
        for at, id in enumerate(ids):
            array[at] = id
        metrics = iceberg.parquet.ParquetUtil.fileMetrics(table.io().newInputFile(path), iceberg.MetricsConfig.getDefault())
        builder = iceberg.FileMetadata.deleteFileBuilder(spec).ofEqualityDeletes(array).withPath(path).withFileSizeInBytes(len(data.getvalue())).withMetrics(metrics)
        table.newRowDelta().addDeletes((builder if is_global else builder.withPartition(file.partition())).build()).commit()
        self.log.append(f"equality delete of {rows.to_pylist()[:2]} in {'all' if is_global else file.partition().toString()}")
        # Rows that come later must survive, though some have the same keys.
        self.sql(f"INSERT INTO $ {self.rows(0, 40)}")
