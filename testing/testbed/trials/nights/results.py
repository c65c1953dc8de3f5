"""The kinds of result. Each has the flags that make it, and yields its rows as every reader at hand finds them."""

import json
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, QueryBuilder
from lake.engine import spark_rows, succeeded


class OnCluster:
    def __init__(self, trial, name):
        self.trial, self.name, self.flags = trial, name, [f"--into={name}"]

    def readings(self):
        succeeded(self.trial.on_cluster.start("export", self.name, self.name))
        yield "export", pq.read_table(self.trial.home / self.name)
        shutil.rmtree(self.trial.home / self.name)

    def maintain(self):
        """Does what an operator may do between two nights without costing the next its speed."""


class Delta:
    def __init__(self, trial, name):
        self.trial, self.root, self.options = trial, trial.home / "shared" / name, None
        self.url = f"file://{self.root}"

    @property
    def flags(self):
        return [f"--into={self.url}"]

    def table(self):
        return DeltaTable(self.url, storage_options=self.options)

    def readings(self):
        yield (
            "deltalake",
            pa.table(
                QueryBuilder().register("t", self.table()).execute("SELECT * FROM t").read_all()
            ),
        )
        yield "lazyjoin", self.trial.engine.read(self.url)
        if hasattr(self.trial, "spark"):
            yield (
                "Spark",
                spark_rows(self.trial.spark, f"SELECT * FROM delta.`{self.root}`", self.trial.home),
            )

    def maintain(self):
        self.table().vacuum(
            retention_hours=0, dry_run=False, enforce_retention_duration=False, full=True
        )
        self.table().create_checkpoint()


class DeltaInS3(Delta):
    def __init__(self, trial, name):
        self.trial, self.url, self.options = (
            trial,
            f"s3://plain/{name}",
            trial.lake.aws | {"allow_http": "true"},
        )


class Iceberg:
    def __init__(self, trial, name):
        self.trial, self.root = trial, trial.home / "shared" / name
        self.url = f"file://{self.root}"

    @property
    def flags(self):
        return [f"--into={self.url}", "--format=iceberg", "--sole-writer"]

    def metadata_file(self, ahead=0):
        return (
            self.root
            / f"metadata/v{int((self.root / 'metadata/version-hint.text').read_text()) + ahead}.metadata.json"
        )

    def table(self):
        from pyiceberg.table import StaticTable

        return StaticTable.from_metadata(str(self.metadata_file()))

    def readings(self):
        yield "pyiceberg", self.table().scan().to_arrow()
        yield "lazyjoin", self.trial.engine.read(self.url)

    def maintain(self):
        """Upgrades the table to format version 3, which pyiceberg cannot do."""
        metadata, following = (
            json.loads(self.metadata_file().read_text()),
            self.metadata_file(ahead=1),
        )
        following.write_text(json.dumps({"next-row-id": 0} | metadata | {"format-version": 3}))
        (self.root / "metadata/version-hint.text").write_text(following.name[1:].split(".")[0])


class IcebergInCatalog(Iceberg):
    def __init__(self, trial, name):
        self.trial, self.name, self.url = trial, f"db.{name}", f"iceberg:lake.db.{name}"

    def table(self):
        return self.trial.lake.catalog.load_table(self.name)

    def readings(self):
        yield from super().readings()
        if hasattr(self.trial, "spark"):
            yield (
                "Spark",
                spark_rows(self.trial.spark, f"SELECT * FROM lake.{self.name}", self.trial.home),
            )

    def maintain(self):
        table = self.table()
        table.maintenance.expire_snapshots().by_ids(
            [it.snapshot_id for it in table.snapshots() if it != table.current_snapshot()]
        ).commit()
