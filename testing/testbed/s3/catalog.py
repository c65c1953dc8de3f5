"""An Iceberg REST catalog inside the S3 server of `server.py`, so that the same faults and gates reach a commit. pyiceberg checks and applies each one."""

import json
import threading
import uuid
from pathlib import Path

import pyarrow.parquet as pq
from pyiceberg.catalog import MetastoreCatalog
from pyiceberg.catalog.rest import CreateTableRequest, RestCatalog
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.io.pyarrow import ArrowScan
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.table import ALWAYS_TRUE, CommitTableRequest
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.table.update import update_table_metadata


class Catalog:
    """It has one namespace, `db`. Its methods for tests are those that the server has for Delta tables."""

    def __init__(self, s3, bucket, endpoint, key):
        self.s3, self.bucket, self.tables, self.lock = s3, bucket, {}, threading.Lock()
        # The tables that are shown as of format version 3, which pyiceberg cannot write.
        self.upgraded: set[str] = set()
        self.properties = {"uri": f"{endpoint}/catalog", "token": f"={key}/", "s3.endpoint": endpoint, "s3.access-key-id": key, "s3.secret-access-key": "-", "s3.region": "us-east-1"}

    def answer(self, path, body, method="POST"):
        """Returns a status and a JSON document."""
        name = path.rsplit("/", 1)[1]
        with self.lock:
            if name == "config":
                return 200, {"defaults": {}, "overrides": {}}
            if name == "tables":
                return self.create(CreateTableRequest.model_validate({"location": None, "partition-spec": None, "write-order": None} | json.loads(body)))
            if method == "DELETE" and self.tables.pop(name, None):
                return 200, {}
            if name == "rename":
                source, destination = (json.loads(body)[it]["name"] for it in ["source", "destination"])
                self.tables[destination] = self.tables.pop(source)
                return 200, {}
            if name == "upgrade":
                self.upgraded.add(path.split("/")[-2])
                return 200, {}
            if name in self.upgraded and b"add-snapshot" in body and b"first-row-id" not in body:
                return 400, {"error": {"message": "first-row-id is null", "type": "ValidationException", "code": 400}}
            if body:
                try:
                    self.commit(name, CommitTableRequest.model_validate({"identifier": {"namespace": ["db"], "name": name}} | json.loads(body)))
                except CommitFailedException as error:
                    return 409, {"error": {"message": str(error), "type": "CommitFailedException", "code": 409}}
            if name not in self.tables:
                return 404, {"error": {"message": name, "type": "NoSuchTableException", "code": 404}}
            table = loaded(*self.tables[name])
            if name in self.upgraded:
                table["metadata"] |= {"format-version": 3, "next-row-id": 0}
            return 200, table

    def create(self, request):
        spec, location = request.partition_spec or UNPARTITIONED_PARTITION_SPEC, f"s3://{self.bucket}/{request.name}"
        defaults = {"write.data.path": f"s3://{self.bucket}/elsewhere"} if request.name == "apart" else {}
        metadata = new_table_metadata(request.table_schema, spec, UNSORTED_SORT_ORDER, location, defaults | request.properties)
        if request.stage_create:
            return 200, loaded(f"{location}/metadata/staged", metadata)
        if request.name in self.tables:
            return 409, {"error": {"message": request.name, "type": "AlreadyExistsException", "code": 409}}
        self.save(request.name, metadata)
        return 200, loaded(*self.tables[request.name])

    def commit(self, name, request):
        location, metadata = self.tables.get(name, (None, None))
        for requirement in request.requirements:
            requirement.validate(metadata)
        metadata = update_table_metadata(metadata or MetastoreCatalog._empty_table_metadata(), request.updates, enforce_validation=not metadata, metadata_location=location)
        self.save(name, metadata)

    def save(self, name, metadata):
        key = f"{name}/metadata/{uuid.uuid4()}.metadata.json"
        self.s3.put_object(Bucket=self.bucket, Key=key, Body=metadata.model_dump_json().encode())
        self.tables[name] = f"s3://{self.bucket}/{key}", metadata

    def table(self, name):
        return RestCatalog("lake", **self.properties).load_table(f"db.{name}")

    def snapshots(self, folder):
        """The main branch, oldest first."""
        metadata, found = self.tables.get(folder, (None, None))[1], []
        snapshot = metadata and metadata.current_snapshot()
        while snapshot:
            found.insert(0, snapshot)
            snapshot = metadata.snapshot_by_id(snapshot.parent_snapshot_id)
        return found

    def snapshot_ids(self, folder):
        return [str(it.snapshot_id) for it in self.snapshots(folder)]

    def history(self, folder):
        return [it.summary.additional_properties.get("lazyjoin.job", "") for it in self.snapshots(folder)]

    def read_added(self, folder, version, into):
        table, snapshot = self.table(folder), self.snapshots(folder)[version]
        now, before = ({task.file.file_path: task for task in table.scan(snapshot_id=id).plan_files()} if id else {} for id in (snapshot.snapshot_id, snapshot.parent_snapshot_id))
        Path(into).mkdir(parents=True)
        added = [now[path] for path in now.keys() - before.keys()]
        pq.write_table(ArrowScan(table.metadata, table.io, table.schema(), ALWAYS_TRUE).to_table(added), f"{into}/all.parquet")
        return len(before.keys() & now.keys()), len(before.keys() - now.keys())

    def rewrite(self, source, folder, mode):
        if folder in self.tables:
            table = self.table(folder)
            return getattr(table, mode)(table.scan(limit=10).to_arrow())
        rows = pq.read_table(source)
        with RestCatalog("lake", **self.properties).create_table_transaction(f"db.{folder}", rows.schema) as transaction:
            transaction.append(rows)


def loaded(location, metadata):
    return {"metadata-location": location, "metadata": json.loads(metadata.model_dump_json())}
