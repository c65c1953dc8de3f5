"""Moves tables in and out of the S3 server that the AWS_* variables name, with libraries that are independent of lazyjoin."""

import json
import os
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, Schema
from pyarrow import fs

START_SECONDS_MAX = 120
s3 = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")


def wait(bucket):
    """Returns once the server stores objects, which is a while after it begins to listen."""
    deadline = time.monotonic() + START_SECONDS_MAX
    while True:
        try:
            with s3.open_output_stream(f"{bucket}/ready") as stream:
                stream.write(b"ready")
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def upload(folder, url):
    fs.copy_files(folder, url.removeprefix("s3://"), destination_filesystem=s3)


def download(url, folder):
    """Fetches the files that a reader would see: those in the Delta log, or those beside Spark's `_SUCCESS`."""
    listed = s3.get_file_info(fs.FileSelector(url.removeprefix("s3://").rstrip("/")))
    if any(it.base_name == "_SUCCESS" for it in listed):
        uris = [it.path for it in listed if it.extension == "parquet"]
    else:
        uris = DeltaTable(url, storage_options={"allow_http": "true"}).file_uris()
    os.mkdir(folder)
    for number, uri in enumerate(uris):
        partition = os.path.join(folder, *(name for name in uri.split("/") if "=" in name))
        os.makedirs(partition, exist_ok=True)
        fs.copy_files(uri.removeprefix("s3://"), f"{partition}/{number}.parquet", source_filesystem=s3)


def commit(folder, url):
    """A file's name determines its rows. A folder such as `day=2027-01-01` is a partition."""
    root, now = url.removeprefix("s3://"), int(time.time() * 1000)
    version, live = replay(root)
    wanted = {str(path.relative_to(folder)): path for path in Path(folder).rglob("*.parquet")}
    new = sorted(wanted.keys() - live.keys())
    in_parallel(lambda name: fs.copy_files(str(wanted[name]), root + name, destination_filesystem=s3), new)
    actions = [{"remove": {"path": name, "deletionTimestamp": now, "dataChange": True}} for name in live.keys() - wanted.keys()]
    for name in new:
        values, rows = dict(part.split("=") for part in name.split("/")[:-1]), pq.read_metadata(wanted[name]).num_rows
        add = {"path": name, "partitionValues": values, "size": wanted[name].stat().st_size, "modificationTime": now}
        actions.append({"add": add | {"dataChange": True, "stats": json.dumps({"numRecords": rows})}})
    if version == 0:
        schema = Schema.from_arrow(pa.schema([*pq.read_schema(wanted[name]), *(pa.field(it, pa.date32()) for it in values)]))
        metadata = {"id": str(uuid.uuid4()), "format": {"provider": "parquet", "options": {}}, "configuration": {}}
        actions.append({"metaData": metadata | {"schemaString": schema.to_json(), "partitionColumns": list(values)}})
        actions.append({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": ["timestampNtz"], "writerFeatures": ["timestampNtz"]}})
    if not actions:
        return
    with s3.open_output_stream(f"{root}_delta_log/{version:020}.json") as stream:
        stream.write("\n".join(map(json.dumps, actions)).encode())


def mirror(url, folder):
    def fetch(name):
        Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
        fs.copy_files(root + name, f"{folder}/{name}", source_filesystem=s3)

    root = url.removeprefix("s3://")
    live = {unquote(name) for name in replay(root)[1]}
    wanted = [name for name in sizes(root) if name in live or name.startswith("_delta_log/0") or name.endswith(".bin")]
    in_parallel(fetch, [name for name in wanted if not Path(folder, name).exists()])


def size(url):
    root = url.removeprefix("s3://")
    live = sum(add["size"] + add.get("deletionVector", {}).get("sizeInBytes", 0) for add in replay(root)[1].values())
    print(live + sum(sizes(root + "_lazyjoin/").values()))


def replay(root):
    """The next version of a Delta table whose log has every entry, and the `add` action of each live file."""
    entries, live = sorted(name for name in sizes(root + "_delta_log/") if name.endswith(".json")), {}
    for entry in entries:
        actions = list(map(json.loads, s3.open_input_stream(f"{root}_delta_log/{entry}").read().splitlines()))
        removed = {action["remove"]["path"] for action in actions if "remove" in action}
        live = {name: add for name, add in live.items() if name not in removed} | {it["add"]["path"]: it["add"] for it in actions if "add" in it}
    return len(entries), live


def sizes(root):
    listed = s3.get_file_info(fs.FileSelector(root.rstrip("/"), recursive=True, allow_not_found=True))
    return {it.path.removeprefix(root): it.size for it in listed if it.is_file}


def in_parallel(work, items):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(work, items))


{"wait": wait, "upload": upload, "download": download, "commit": commit, "mirror": mirror, "size": size}[sys.argv[1]](*sys.argv[2:])
