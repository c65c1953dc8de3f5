"""What the S3 port gives and refuses, request by request."""

import datetime
import hashlib
import http.client
import io
import json
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import botocore
import botocore.exceptions
import pyarrow as pa
import pyarrow.parquet as pq
from served.site import BUCKET, Site, get, listed, refusal, wait_for

MIB = 1 << 20


def load_large(site):
    """Loads a file that no socket's buffers can hold, and returns its key and its bytes."""
    query = "SELECT i, md5(i::TEXT) || md5((-i)::TEXT) AS note FROM range(600000) t(i)"
    folder = site.attach("source", query, ", COMPRESSION uncompressed")
    site.run("load", "large", folder)
    [key] = listed(site.s3(), "large/")
    return key, (folder / "0.parquet").read_bytes()


def log_of(s3, table):
    return {key: get(s3, key) for key in listed(s3, f"{table}/_delta_log/")}


def credentials(options, home):
    with Site(options, home) as site:
        key, _ = load_large(site)
        s3, keys = site.s3(), site.keys
        longer = keys["access_key_id"][:16] + "00ffffffff"
        for client in [
            site.s3(signature_version=botocore.UNSIGNED),
            site.s3(keys | {"secret_access_key": "0" * 40}),
            site.s3(keys | {"access_key_id": longer}),
            site.s3(keys | {"access_key_id": "other"}),
        ]:
            assert refusal(get, client, key).startswith("403")
            assert refusal(listed, client, "large/").startswith("403")
        brief = site.s3(site.json("keys", "s3", "brief", "--valid-for=0s"))
        assert "has expired" in wait_for(lambda: refusal(listed, brief, "large/"))
        for write in [s3.put_object, s3.delete_object, s3.create_multipart_upload]:
            assert "read-only" in refusal(write, Bucket=BUCKET, Key=key)
        assert refusal(s3.list_objects_v2, Bucket="other").startswith("404")
        try:
            listed(site.s3(keys | {"ca_file": f"{site.env['LAZYJOIN_KEYS']}/ca.crt"}), "large/")
            raise AssertionError("it needs no trust")
        except botocore.exceptions.SSLError:
            pass

        other = site.s3(site.json("keys", "s3", "other"))
        body = s3.get_object(Bucket=BUCKET, Key=key)["Body"]
        site.run("keys", "revoke", "routing")
        for endpoint in range(3):
            client = site.s3(endpoint=endpoint)
            assert "revoked" in wait_for(lambda client=client: refusal(listed, client, "large/"))
        try:
            raise AssertionError(f"it went on to all {len(body.read())} bytes")
        except botocore.exceptions.BotoCoreError:
            pass
        assert listed(other, "large/") == [key]


def versions(options, home):
    with Site(options, home, "--s3-lease=20s") as site:
        s3 = site.s3()
        site.attach_scans(300_000)
        site.attach_parcels(0)
        old, old_files = site.join("out"), listed(s3, "out/")
        assert len(old_files) > 1 and listed(s3, "out/", Delimiter="/") == old_files
        logs = [log_of(site.s3(endpoint=it), "out") for it in range(3)]
        assert len(logs[0]) == 3 and logs[0] == logs[1] == logs[2]
        tables = s3.list_objects(Bucket=BUCKET, Delimiter="/")["CommonPrefixes"]
        assert [it["Prefix"] for it in tables] == ["out/", "parcels/", "scans/"]
        assert refusal(listed, s3, "").startswith("400")
        version = site.json("describe", "out")["version"]

        def is_stored():
            return any(version in str(it) for it in site.stored_files())

        first = s3.list_objects_v2(Bucket=BUCKET, Prefix="out/", MaxKeys=1)
        site.attach_parcels(1)
        with ThreadPoolExecutor() as pool:
            replacing = pool.submit(site.join, "out")
            wait_for(lambda: get(s3, old_files[0], Range="bytes=0-3") and replacing.done())
        assert is_stored()
        other, token = site.s3(endpoint=1), first["NextContinuationToken"]
        assert listed(other, "out/", ContinuationToken=token) == old_files[1:]
        rows = pa.concat_tables(pq.read_table(io.BytesIO(get(other, it))) for it in old_files)
        site.check("the replaced version", rows, old)
        new_files = listed(s3, "out/")
        assert new_files and not set(new_files) & set(old_files)

        wait_for(lambda: not is_stored())
        for key in [old_files[0], next(iter(logs[0]))]:
            assert "lease has ended" in refusal(get, s3, key)
        assert "lease has ended" in refusal(listed, s3, "out/", ContinuationToken=token)

        site.join("nightly", "--refresh")
        site.attach_parcels(2)
        site.join("nightly", "--refresh")
        [only] = listed(s3, "nightly/")
        assert "as a Delta table" in refusal(get, s3, only)
        checkpoint = pq.read_table(io.BytesIO(next(iter(log_of(s3, "nightly").values()))))
        added = [it for it in checkpoint["add"].to_pylist() if it]
        struck = [it for it in added if it["deletionVector"]]
        assert struck and not any(json.loads(it["stats"])["tightBounds"] for it in struck)
        assert listed(s3, f"nightly/{struck[0]['path']}") == []
        beyond = f"{added[0]['path'].rpartition('-')[0]}-{len(added):08}.parquet"
        assert refusal(get, s3, f"nightly/{beyond}").startswith("404")

        [attached] = listed(s3, "parcels/")
        site.run("drop", "parcels")
        assert "was dropped" in wait_for(lambda: refusal(get, s3, attached))
        assert listed(s3, "parcels/") == []


def damage(options, home):
    with Site(options, home) as site:
        key, whole = load_large(site)
        copies = site.stored_files()
        assert len(copies) == 2

        def flip(copy, position):
            copy.chmod(0o600)
            with copy.open("r+b") as file:
                file.seek(position)
                file.write(bytes([whole[position] ^ 1]))

        for endpoint in range(3):
            s3 = site.s3(endpoint=endpoint)
            for start, end in [(0, 0), (MIB - 1, MIB), (5, 3 * MIB), (len(whole) - 9, 1 << 40)]:
                assert get(s3, key, Range=f"bytes={start}-{end}") == whole[start : end + 1]
        assert get(s3, key, Range="bytes=-8") == whole[-8:]
        assert refusal(get, s3, key, Range=f"bytes={len(whole)}-").startswith("416")
        assert refusal(get, s3, key, IfMatch='"other"').startswith("412")
        flip(copies[0], 7 * MIB)
        for endpoint in range(3):
            found = get(site.s3(endpoint=endpoint), key)
            assert hashlib.sha256(found).digest() == hashlib.sha256(whole).digest()

        # Attached files are not repaired, and here every worker has the same one.
        [attached] = listed(s3, "source/")
        flip(next((home / "input").glob("source-*/0.parquet")), 2 * MIB)
        assert refusal(get, s3, attached, Range=f"bytes={2 * MIB}-{2 * MIB}").startswith("503")


def limits(options, home):
    with Site(options, home, memory_mib=64) as site:
        key, whole = load_large(site)
        site.attach_scans(300_000)
        site.attach_parcels(0)
        s3, bodies = site.s3(max_pool_connections=400), []
        context, idle = ssl.create_default_context(cafile=site.keys["ca_file"]), []
        url = urlsplit(s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": key}))
        for _ in range(200):
            idle.append(http.client.HTTPSConnection(url.netloc, context=context))
            idle[-1].request("GET", f"{url.path}?{url.query}", headers={"Range": "bytes=0-3"})
            assert idle[-1].getresponse().read() == b"PAR1"

        def stall(_):
            try:
                return refusal(lambda: bodies.append(s3.get_object(Bucket=BUCKET, Key=key)["Body"]))
            except botocore.exceptions.BotoCoreError:
                return "evicted before it had signed"

        with ThreadPoolExecutor(300) as pool:
            outcomes = pool.map(stall, range(300))
            expected = site.join("out")
            outcomes = {it.partition(";")[0] for it in outcomes if it and it.startswith("5")}
        busy = "503 SlowDown this worker is at its limit of "
        assert bodies and outcomes and outcomes <= {busy + "connections", busy + "transfers"}
        other = site.s3(site.json("keys", "s3", "other"))
        assert get(other, key) == whole, "one reader has crowded out another"
        assert site.usage()["peak_memory_bytes"] <= 128 * MIB
        for body in bodies:
            body.close()
        s3.close()
        wait_for(lambda: not refusal(listed, s3, "out/"))
        assert get(s3, key) == whole
        files = [pq.read_table(io.BytesIO(get(s3, it))) for it in listed(s3, "out/")]
        site.check("the join", pa.concat_tables(files), expected)


def starting(options, home):
    def run(*arguments):
        return subprocess.run([options.binary, *arguments], capture_output=True, text=True)

    run("keygen", home / "keys")
    worker = ["worker", "--listen=127.0.0.1:0", "--coordinators=127.0.0.1:1", "--data", home / "w"]
    worker.append("--s3-listen=127.0.0.1:0")
    for flags, message in [
        (["--insecure"], "leave out --insecure"),
        (["--keys", home / "keys", "--memory=32MiB"], "needs --memory 64MiB"),
        (["--keys", home / "keys"], "there is no"),
    ]:
        outcome = run(*worker, *flags)
        assert outcome.returncode == 2 and message in outcome.stderr, outcome
        (home / "keys" / "s3-ca.key").unlink(missing_ok=True)

    for flags, count in [([], 0), (["--s3"], 2)]:
        command = [options.binary, "local", "--workers=2", "--data", home / "local", *flags]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        ) as local:
            try:
                found = [local.stdout.readline().strip().split("=", 1)[1] for _ in range(2)]
                outcome = run(
                    "keys", "s3", "me", "--json", "--coordinators", found[0], "--keys", found[1]
                )
                keys = json.loads(outcome.stdout)
                assert len(keys["endpoints"]) == count, outcome
                assert Path(keys["ca_file"]).read_text() == keys["ca_certificate"]
                if count:
                    assert Site.s3(None, keys, 1).list_buckets()["Buckets"][0]["Name"] == BUCKET
            finally:
                local.terminate()


def values(options, home):
    """A file is served in each form only if its readers would get the table's own values from it."""
    spark = "org.apache.spark.sql.parquet.row.metadata"
    marked = {"name": "v", "type": "string", "metadata": {"__CHAR_VARCHAR_TYPE_STRING": "char(3)"}}
    chars = {spark: json.dumps({"type": "struct", "fields": [marked]})}
    legacy = {"org.apache.spark.version": "3.5.1", "org.apache.spark.legacyDateTime": ""}
    day, time = datetime.date, datetime.datetime

    def reasons(table):
        log = log_of(site.s3(), table)
        (checkpoint,) = [it for key, it in log.items() if key.endswith(".parquet")]
        added = pq.read_table(io.BytesIO(checkpoint))["add"].to_pylist()
        forms = [[f"{table}/{it['path']}" for it in added if it], listed(site.s3(), f"{table}/")]
        return ["".join(refusal(get, site.s3(), it) or "" for it in keys) for keys in forms], log

    with Site(options, home) as site:
        for column, metadata, as_delta, as_plain in [
            (pa.array([time(1700, 1, 1), None, time(2200, 1, 1, 0, 0, 0, 1)]), {}, "", ""),
            (pa.array([time(2027, 1, 1), time(9999, 12, 31)]), {}, "1677 to 2262", "1677 to 2262"),
            (pa.array([[], [time(2027, 1, 1), time(1, 1, 1)]]), {}, "1677 to 2262", "1677 to 2262"),
            (pa.array([1000, 1001], pa.timestamp("ns")), {}, "nanoseconds", ""),
            (pa.array([day(1600, 1, 1), day(2027, 1, 1)]), legacy, "", ""),
            (pa.array([day(2027, 1, 1), day(1500, 6, 15)]), legacy, "calendar", "calendar"),
            (pa.array([day(1500, 6, 15)]), {}, "", ""),
            (pa.array(["a"]), chars, "padding", "padding"),
            (pa.array(["a  "]), chars, "", ""),
        ]:
            rows = pa.table({"v": column}, metadata=metadata)
            pq.write_table(rows, home / "v.parquet", use_deprecated_int96_timestamps=True)
            site.run("load", "t", home / "v.parquet", "--replace")
            found, log = reasons("t")
            for reason, wanted in zip(found, [as_delta, as_plain], strict=True):
                assert wanted in reason and reason[:3] == ("400" if wanted else ""), (column, found)
            if as_plain:
                value = "v::TIMESTAMPTZ" if pa.types.is_timestamp(column.type) else "v"
                site.run("sql", f"SELECT {value} AS v FROM t", "--into=copy", "--replace")
                assert pa.types.is_list(column.type) or reasons("copy")[0] == ["", ""]
        assert any(b"char(3)" in it for key, it in log.items() if key.endswith(".json"))

        site.attach_scans(1000)
        site.attach_parcels(0)
        site.join("refreshed", "--refresh", "--select=scan,weight")
        site.run("sql", "INSERT INTO refreshed VALUES (-1, -1)")
        (as_delta, as_plain), _ = reasons("refreshed")
        assert not as_delta and "_lazyjoin_class" in as_plain, (as_delta, as_plain)


CASES = {
    f"port: {it.__name__}": it for it in [starting, values, credentials, versions, damage, limits]
}
