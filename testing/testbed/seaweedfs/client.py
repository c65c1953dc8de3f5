"""Moves tables in and out of the S3 server that the AWS_* variables name, with libraries that are independent of lazyjoin."""

import os
import sys
import time

from deltalake import DeltaTable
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


{"wait": wait, "upload": upload, "download": download}[sys.argv[1]](*sys.argv[2:])
