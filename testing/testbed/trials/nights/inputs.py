"""The kinds of input table. Each is given the files that it is to have tonight, and returns its name for `lazyjoin join`."""

import base64
import json
import struct
import uuid
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import Schema
from lake.engine import succeeded

Z85 = bytes.maketrans(
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
    b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
)


@dataclass(frozen=True)
class File:
    """A plain folder writes a changed file again under its name. A table format gives it a new one."""

    number: int
    # The partition, unless the table has none. It is each row's last value too.
    day: int | None
    rows: tuple
    deleted: frozenset = frozenset()

    def live_rows(self):
        return [row for position, row in enumerate(self.rows) if position not in self.deleted]

    def path(self, stem):
        return f"{stem}.parquet" if self.day is None else f"day={self.day}/{stem}.parquet"


def arrow_table(rows, schema):
    return pa.Table.from_pylist([dict(zip(schema.names, row, strict=True)) for row in rows], schema)


class Folder:
    def __init__(self, trial, engine, name, schema):
        self.trial, self.engine, self.name, self.schema, self.files = (
            trial,
            engine,
            name,
            schema,
            [],
        )
        self.root = trial.home / "input" / name

    def offer(self, files):
        gone, new = (
            [it for it in self.files if it not in files],
            [it for it in files if it not in self.files],
        )
        self.files = list(files)
        return self.change(gone, new)

    def change(self, gone, new):
        for file in gone:
            self.delete(file.path(file.number))
        for file in new:
            self.put(file.path(file.number), self.parquet(file.live_rows()))
        return self.publish()

    def parquet(self, rows, left_out="day"):
        pq.write_table(
            arrow_table(rows, self.schema).select(
                [it for it in self.schema.names if it != left_out]
            ),
            sink := pa.BufferOutputStream(),
            row_group_size=100,
        )
        return sink.getvalue().to_pybytes()

    def put(self, path, data):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_bytes(data)

    def delete(self, path):
        (self.root / path).unlink()

    def publish(self):
        return self.root


class Attached(Folder):
    def publish(self):
        succeeded(self.engine.start("attach", self.name, self.name, "--replace"))
        return self.name


class Loaded(Folder):
    def publish(self):
        succeeded(self.engine.start("load", self.name, self.root, "--replace"))
        return self.name


class InS3(Folder):
    def put(self, path, data):
        self.trial.lake.put(f"{self.publish()}/{path}", data)

    def delete(self, path):
        self.trial.lake.io.delete(f"{self.publish()}/{path}")

    def publish(self):
        return f"s3://plain/{self.name}"


class Delta(Folder):
    """Its log is written here, because `deltalake` writes no deletion vectors."""

    def __init__(self, trial, *others):
        super().__init__(trial, *others)
        self.root, self.version, self.paths = trial.home / "shared" / self.name, 0, {}

    def change(self, gone, new):
        actions = [
            {"commitInfo": {}},
            *({"remove": self.action(it)} for it in gone),
            *({"add": self.action(it)} for it in new),
        ]
        if self.version == 0:
            metadata = {
                "id": str(uuid.uuid4()),
                "format": {"provider": "parquet", "options": {}},
                "configuration": {},
            }
            metadata |= {
                "schemaString": Schema.from_arrow(self.schema).to_json(),
                "partitionColumns": [it for it in self.schema.names if it == "day"],
            }
            features = {
                "readerFeatures": ["deletionVectors"],
                "writerFeatures": ["deletionVectors"],
            }
            actions += [
                {"metaData": metadata},
                {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features},
            ]
        self.put(
            f"_delta_log/{self.version:020}.json", "\n".join(map(json.dumps, actions)).encode()
        )
        self.version += 1
        return f"file://{self.root}"

    def action(self, file):
        if (path := self.paths.get((file.number, file.day, file.rows))) is None:
            path = self.paths[file.number, file.day, file.rows] = file.path(len(self.paths))
            self.put(path, self.parquet(file.rows))
        action = {
            "path": path,
            "size": (self.root / path).stat().st_size,
            "modificationTime": 0,
            "dataChange": True,
        }
        action |= {
            "partitionValues": {} if file.day is None else {"day": str(file.day)},
            "stats": json.dumps({"numRecords": len(file.rows)}),
        }
        return action | (
            {"deletionVector": inline_vector(sorted(file.deleted))} if file.deleted else {}
        )


def inline_vector(positions):
    """Delta's magic number, and a Roaring bitmap of one array container."""
    data = struct.pack(
        f"<IQIIIHHI{len(positions)}H",
        1681511377,
        1,
        0,
        12346,
        1,
        0,
        len(positions) - 1,
        16,
        *positions,
    )
    text = base64.b85encode(data, pad=True).translate(Z85).decode()
    return {
        "storageType": "i",
        "pathOrInlineDv": text,
        "sizeInBytes": len(data),
        "cardinality": len(positions),
    }


class Iceberg(InS3):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.table, self.urls = (
            self.trial.lake.catalog.create_table(f"db.{self.name}", self.schema),
            {},
        )
        if "day" in self.schema.names:
            self.table.update_spec().add_identity("day").commit()

    def change(self, gone, new):
        gone, new = {self.urls.pop(it, None) for it in gone}, [it for it in new if it.live_rows()]
        for file in new:
            self.put(
                path := f"{uuid.uuid4()}.parquet", self.parquet(file.live_rows(), left_out=None)
            )
            self.urls[file] = f"{self.publish()}/{path}"
        with self.table.transaction() as transaction:
            if removed := [
                it.file for it in self.table.scan().plan_files() if it.file.file_path in gone
            ]:
                with transaction.update_snapshot().overwrite() as overwrite:
                    for file in removed:
                        overwrite.delete_data_file(file)
            transaction.add_files([self.urls[it] for it in new], check_duplicate_files=False)
        return f"iceberg:lake.db.{self.name}"
