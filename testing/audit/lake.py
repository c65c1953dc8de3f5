"""The Delta and Iceberg results, in the workers' shared folder or in S3, as `deltalake` and pyiceberg read them."""

import json
import re
import threading
from contextlib import suppress
from functools import partial
from pathlib import Path

from deltalake import DeltaTable
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import NoSuchTableError
from pyiceberg.table import StaticTable

from data import digest
from store import CATALOG, FOR_DELTA, FOR_ICEBERG, url


class Lake:
    def __init__(self, workload):
        self.load, self.store, self.seen, self.lock = workload, workload.cluster.store, set(), threading.Lock()

    def url(self, name):
        return url(name) if self.store else Path("lake", name).resolve().as_uri()

    def content(self, name):
        return self.store.get(name) if self.store else Path("lake", name).read_bytes()

    def numbered(self, folder, pattern):
        """The files of a folder whose names have a number, in its order."""
        names = [key.removeprefix(f"{folder}/") for key in self.store.keys(f"{folder}/")] if self.store else [path.name for path in Path("lake", folder).glob("*")]
        return sorted((int(found[1]), f"{folder}/{name}") for name in names if (found := re.fullmatch(pattern, name)))

    def delta(self, table, version=None):
        return DeltaTable(self.url(table), version=version, storage_options=FOR_DELTA if self.store else None)

    def iceberg(self, table):
        if table.startswith("catalog"):
            with suppress(NoSuchTableError):
                return RestCatalog("lake", uri=CATALOG, **FOR_ICEBERG).load_table(f"db.{table}")
        versions = self.numbered(f"{table}/metadata", r"v(\d+)\.metadata\.json")
        return StaticTable.from_metadata(self.url(versions[-1][1]), FOR_ICEBERG) if versions else None

    def delta_log(self, table):
        return self.numbered(f"{table}/_delta_log", r"(\d{20})\.json")

    def actions(self, name, kind):
        return [action[kind] for action in map(json.loads, self.content(name).splitlines()) if kind in action]

    def versions(self, table):
        """Each version's number, and functions that give its job and its rows."""
        if table.startswith("delta"):
            for number, name in self.delta_log(table):
                yield number, lambda name=name: self.actions(name, "commitInfo")[0].get("userMetadata"), lambda number=number: self.delta(table, number).to_pyarrow_table()
        elif iceberg := self.iceberg(table):
            for snapshot in sorted(iceberg.snapshots(), key=lambda snapshot: snapshot.sequence_number):
                yield str(snapshot.snapshot_id), partial(snapshot.summary.get, "lazyjoin.job"), iceberg.scan(snapshot_id=snapshot.snapshot_id).to_arrow

    def look(self, table, last=False):
        """Records the versions that are new, in their order. The last look reads all of them again."""
        with self.lock:
            began, versions = self.load.record.now(), []
            for number, job, read in self.versions(table):
                if last or (table, number) not in self.seen:
                    self.seen.add((table, number))
                    try:
                        seen = {"found": digest(self.load.db.cursor().from_arrow(read()))}
                    except Exception as error:  # Each reader has errors of its own.
                        seen = {"unreadable": str(error)[:200]}
                    versions.append({"number": number, "job": job(), **seen})
            self.load.record.add("lake", table=table, began=began, last=last, versions=versions)

    def hinted(self, table):
        """The snapshots that a reader finds if it trusts the version hint."""
        began, number = self.load.record.now(), int(self.content(f"{table}/metadata/version-hint.text"))
        snapshots = json.loads(self.content(f"{table}/metadata/v{number}.metadata.json"))["snapshots"]
        self.load.record.add("hint", table=table, began=began, number=number, jobs=[snapshot["summary"].get("lazyjoin.job") for snapshot in snapshots])

    def published(self, table):
        """The URLs of the data files that any version has."""
        if table.startswith("delta"):
            return {self.url(f"{table}/{add['path']}") for _, name in self.delta_log(table) for add in self.actions(name, "add")}
        iceberg = self.iceberg(table)
        manifests = {manifest.manifest_path: manifest for snapshot in iceberg.snapshots() for manifest in snapshot.manifests(iceberg.io)}
        return {entry.data_file.file_path for manifest in manifests.values() for entry in manifest.fetch_manifest_entry(iceberg.io)}

    def leftovers(self, table, published):
        """The data files in S3 that no version has, each with the time at which it was written, and the machine that wrote it."""
        keys, written = [key for key in self.store.keys(f"{table}/") if "/lazyjoin-" in key and key.endswith(".parquet") and url(key) not in published], self.store.order("written")
        return {key: written[url(key).removeprefix("s3:/")] for key in keys}
