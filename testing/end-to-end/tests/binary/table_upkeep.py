"""The cases of `table_upkeep.rs`, which follow those of `writing.py` and use its functions."""
# ruff: noqa: F821, SIM115


def ids(*values):
    return pa.table({"id": values})


def entry(version, suffix="json"):
    return f"t/_delta_log/{version:020}.{suffix}"


def holds(table, *values):
    shutil.rmtree(f"{table}-back", ignore_errors=True)
    check(read_back(table, ["id"]), ids(*values), table)


def is_refreshed_only_with_replace(*flags):
    copy(ids(2), "t", "--refresh", *flags, code=2, says="exists")
    copy(ids(2), "t", "--refresh", "--replace", *flags)
    copy(ids(3), "t", "--refresh", *flags)
    holds("t", 3)
    shutil.rmtree("t")


def delta_replacement():
    """Spark's entry that replaces a table of one commit."""
    [metadata], [add] = actions("t", "metaData"), actions("t", "add")
    lines = [
        {"metaData": {**metadata, "id": "new"}},
        {"remove": {"path": add["path"], "dataChange": True}},
    ]
    return "\n".join(map(json.dumps, lines))


def forget_table_id(version=0):
    """Makes a commit one of 48ea14f5."""
    lines = [it for it in open(entry(version)) if "lazyjoin-refreshed-table" not in it]
    open(entry(version), "w").writelines(lines)


def delta_replaced():
    for is_of_earlier_release in [False, True]:
        copy(ids(1), "t", "--format=delta", "--refresh")
        replacement = delta_replacement()
        copy(ids(1), "t", "--append")
        if is_of_earlier_release:
            forget_table_id()
            copy(ids(2), "t", "--refresh", "--dry-run")
        open(entry(2), "w").write(replacement)
        if not is_of_earlier_release:
            DeltaTable("t").create_checkpoint()
            os.remove(entry(0))
        is_refreshed_only_with_replace("--format=delta")


ICEBERG = ["--format=iceberg", "--sole-writer"]


def next_metadata():
    number = len(glob.glob("t/metadata/v*.metadata.json"))
    last = os.path.abspath(f"t/metadata/v{number}.metadata.json")
    shutil.copy(last, f"t/metadata/v{number + 1}.metadata.json")
    with edited_metadata("t") as table:
        listed = {"metadata-file": f"file://{last}", "timestamp-ms": table["last-updated-ms"]}
        table.setdefault("metadata-log", []).append(listed)
    return edited_metadata("t")


def expire():
    """As pyiceberg does, which erases the id of an expired parent."""
    with next_metadata() as table:
        table |= {"snapshots": [current_snapshot(table)], "snapshot-log": []}
        del table["snapshots"][0]["parent-snapshot-id"]


def current_snapshot(table):
    return next(
        it for it in table["snapshots"] if it["snapshot-id"] == table["current-snapshot-id"]
    )


def refresh_and_rewrite(files_number=2):
    """Another program's snapshot follows a refresh's, and has only new files, of this sequence number."""
    copy(ids(1), "t", "--refresh", *ICEBERG)
    shutil.rmtree("other", ignore_errors=True)
    for rows in [ids(7)[:0], ids(7)][-files_number:]:
        copy(rows, "other", "--append", *ICEBERG)
    with next_metadata() as table, edited_metadata("other") as other:
        first = current_snapshot(other)
        summary = {key: value for key, value in first["summary"].items() if "lazyjoin" not in key}
        table["snapshots"].append(
            {**first, "snapshot-id": 7, "sequence-number": 2, "summary": summary}
        )
        table["current-snapshot-id"] = table["refs"]["main"]["snapshot-id"] = 7
        table |= {"last-sequence-number": 2, "snapshot-log": []}


def iceberg_replaced():
    refresh_and_rewrite()
    is_refreshed_only_with_replace(*ICEBERG)


def iceberg_replaced_and_joined():
    for mode, expires in [("--append", False), ("--replace", False), ("--append", True)]:
        refresh_and_rewrite()
        copy(ids(8), "t", mode, *ICEBERG)
        if expires:
            expire()
        is_refreshed_only_with_replace(*ICEBERG)


def forget_history():
    with edited_metadata("t") as table:
        table["metadata-log"] = []


def iceberg_replaced_with_no_history():
    refresh_and_rewrite()
    copy(ids(8), "t", "--append", *ICEBERG)
    expire(), forget_history()
    is_refreshed_only_with_replace(*ICEBERG)


def iceberg_appended_with_no_history():
    copy(ids(1), "t", "--refresh", *ICEBERG)
    copy(ids(8), "t", "--append", *ICEBERG), copy(ids(9), "t", "--append", *ICEBERG)
    expire(), forget_history()
    copy(ids(2), "t", "--refresh", *ICEBERG)
    holds("t", 2)


def iceberg_compacted_with_no_history():
    """Spark's expiry leaves the parent's id, and its compaction the sequence number of the files."""
    for is_child in [True, False]:
        refresh_and_rewrite(2 if is_child else 1)
        with edited_metadata("t") as table:
            refresh = table["snapshots"].pop(0)["snapshot-id"]
            current_snapshot(table)["parent-snapshot-id"] = refresh if is_child else 6
        forget_history()
        copy(ids(2), "t", "--refresh", *ICEBERG)
        holds("t", 2)
        shutil.rmtree("t")


def iceberg_definition_copied():
    """The new table has the old one's properties, and files of the refresh's sequence number."""
    refresh_and_rewrite(1)
    with edited_metadata("t") as table, edited_metadata("other") as other:
        table["table-uuid"] = other["table-uuid"]
        del table["snapshots"][0]
        current_snapshot(table)["parent-snapshot-id"] = 6
    forget_history()
    is_refreshed_only_with_replace(*ICEBERG)


def overwrite_and_expire():
    refresh_and_rewrite()
    with edited_metadata("t") as table:
        current_snapshot(table)["parent-snapshot-id"] = table["snapshots"][0]["snapshot-id"]
    expire()


def iceberg_overwritten_with_no_history():
    overwrite_and_expire(), forget_history()
    copy(ids(2), "t", "--refresh", *ICEBERG)


def iceberg_overwritten():
    overwrite_and_expire()
    copy(ids(2), "t", "--refresh", *ICEBERG)
    holds("t", 2)


def refresh_and_merge():
    copy(ids(1), "t", "--format=delta", "--refresh")
    first = DeltaTable("t").metadata().id
    merge = DeltaTable("t").merge(
        pa.table({"id": [5], "z": [1]}), "s.id = t.id", "s", "t", merge_schema=True
    )
    merge.when_not_matched_insert_all().execute()
    assert DeltaTable("t").metadata().id != first


def clean_log():
    DeltaTable("t").create_checkpoint()
    for version in range(DeltaTable("t").version()):
        os.remove(entry(version))


def delta_merged_with_no_history():
    refresh_and_merge()
    copy(ids(8), "t", "--append")
    clean_log()
    copy(ids(2), "t", "--refresh")
    holds("t", 2)


def delta_of_earlier_release_with_no_history():
    for is_replaced in [True, False]:
        copy(ids(1), "t", "--format=delta", "--refresh")
        replacement = delta_replacement()
        forget_table_id()
        if is_replaced:
            open(entry(1), "w").write(replacement)
        copy(ids(8), "t", "--append")
        clean_log()
        if is_replaced:
            is_refreshed_only_with_replace("--format=delta")
    copy(ids(2), "t", "--refresh")
    holds("t", 2)


def delta_refresh_that_only_deleted():
    os.mkdir("big")
    pq.write_table(ids(*range(5000)), "big/0.parquet")

    def refresh(rows):
        pq.write_table(ids(*range(rows)), "small.parquet")
        join("big", "small.parquet", "--on=id", "--into=t", "--format=delta", "--refresh")

    refresh(200)
    files = DeltaTable("t").file_uris()
    refresh(199)
    assert sorted(DeltaTable("t").file_uris()) == sorted(files)
    forget_table_id(0), forget_table_id(1)
    copy(ids(8), "t", "--append")
    clean_log()
    refresh(190)
    holds("t", *range(190))


def iceberg_refresh_that_only_expired():
    for day in range(3):
        os.makedirs(f"big/day={day}")
        pq.write_table(ids(*range(day, 3000, 3)), f"big/day={day}/0.parquet")
    pq.write_table(ids(*range(6)), "small.parquet")
    refresh = ["big", "small.parquet", "--on=id", "--select=id", "--into=t", "--refresh", *ICEBERG]
    join(*refresh)
    files = set(glob.glob("t/data/lazyjoin-*/**/*.parquet", recursive=True))
    shutil.rmtree("big/day=0")
    join(*refresh)
    assert set(glob.glob("t/data/lazyjoin-*/**/*.parquet", recursive=True)) == files
    copy(ids(8), "t", "--append", *ICEBERG), copy(ids(9), "t", "--append", *ICEBERG)
    expire(), forget_history()
    join(*refresh)
    holds("t", 1, 2, 4, 5)


def delta_merged():
    refresh_and_merge()
    copy(ids(2), "t", "--refresh")
    holds("t", 2)


def erased_in_version_1():
    append = ["t", "--append", *ICEBERG]
    copy(ids(1), *append)
    with edited_metadata("t") as table:
        table |= {"format-version": 1, "schema": table["schemas"][0], "partition-spec": []}
        table |= {"snapshots": [], "snapshot-log": [], "refs": {}, "current-snapshot-id": -1}
        del table["last-sequence-number"]
    shutil.rmtree("t/metadata/_lazyjoin")
    copy(ids(2), *append), copy(ids(3), *append)
    expire()
    with next_metadata():
        pass
    os.rename(contested := "t/metadata/v5.metadata.json", "late")
    assert copy(ids(4), *append, "--job-id=night")["warnings"] == []
    os.rename("late", contested)
    for id in [5, 6]:
        [warning] = copy(ids(id), *append)["warnings"]
        assert "job `night` committed earlier" in warning


def orphans_removed():
    refresh = ["t", "--format=iceberg", "--refresh"]
    first = copy(ids(1, 2), *refresh, "--job-id=first")
    for folder in ["t/data/_lazyjoin", "t/metadata/_lazyjoin"]:
        shutil.rmtree(folder)
    words = ["rows.parquet", "ids.parquet", "--on=id", "--how=semi", "--into", *refresh]
    assert join(*words, "--job-id=first")["iceberg_snapshot_id"] == first["iceberg_snapshot_id"]
    assert copy(ids(2, 3), *refresh)["warnings"] == []
    holds("t", 2, 3)


def three_versions():
    for id in range(3):
        copy(ids(id), "t", "--format=delta", "--append")


def stray_files():
    three_versions()
    for suffix in ["json.tmp", "json.bak", "checkpoint.parquet.tmp", "checkpoint.old.json"]:
        open(entry(5, suffix), "w").write("{}")
    holds("t", 0, 1, 2)
    assert copy(ids(3), "t", "--append")["delta_version"] == 3


def hinted_checkpoints():
    three_versions()
    DeltaTable("t").create_checkpoint()
    os.rename(entry(2, "checkpoint.parquet"), entry(2, f"checkpoint.{1:010}.{2:010}.parquet"))
    for hint in ['{"version": 2, "size": 5, "parts": 2}', "[" * 100_000, "{}" * (50 << 20)]:
        open("t/_delta_log/_last_checkpoint", "w").write(hint)
        holds("t", 0, 1, 2)
    open(entry(1), "w").close()
    join("t", "t", "--on=id", "--into=no", code=2, says="version 1 of its log is empty")


def log_without_its_start():
    copy(ids(0), "t", "--format=delta")
    lines = [{kind: actions("t", kind)[0]} for kind in ["protocol", "metaData"]]
    copy(ids(1), "t", "--append")
    open(entry(2), "w").write("\n".join(map(json.dumps, lines)))
    copy(ids(3), "t", "--append")
    DeltaTable("t").create_checkpoint()
    os.remove(entry(0))
    holds("t", 0, 1, 3)
    join("t@v2", "t", "--on=id", "--into=no", code=2, says="have been removed")


def iceberg_nans():
    nan = float("nan")
    rows = pa.table(
        {"id": [1, 2], "some": [1.0, nan], "only": [nan, nan], "none": [1.0, 2.0], "p": [nan, nan]}
    )
    copy(rows, "t", "--format=iceberg", "--partition-by=p")
    [file], table = [it.data_file for it in iceberg_entries("t")], iceberg_table("t")
    assert (sorted(file.upper_bounds), dict(file.nan_value_counts)) == ([1, 4], {2: 1, 4: 0})
    assert [
        it.partitions[0].upper_bound for it in table.current_snapshot().manifests(table.io)
    ] == [pa.array([float("inf")]).buffers()[1].to_pybytes()]
    copy(rows, "t", "--replace-partitions")
    check(iceberg_table("t").scan(row_filter="only is nan").to_arrow(), rows, "replaced")


def iceberg_nan_above_infinity():
    """For `p > x`, Spark skips a manifest whose upper bound is no greater than `x`."""
    copy(pa.table({"id": [1], "p": [float("nan")]}), "t", "--format=iceberg", "--partition-by=p")
    table = iceberg_table("t")
    [manifest] = table.current_snapshot().manifests(table.io)
    bounds = [memoryview(it.upper_bound).cast("d")[0] for it in manifest.partitions or []]
    assert not any(it <= float("inf") for it in bounds), "Spark skips it"


def erased_before_an_expiry():
    append = ["t", "--format=iceberg", "--append", "--sole-writer"]
    copy(ids(1), *append)
    copy(ids(2), *append, "--job-id=night")
    with edited_metadata("t") as table:
        table["current-snapshot-id"] = table["refs"]["main"]["snapshot-id"] = 7
        table |= {
            "snapshots": [{**table["snapshots"][1], "snapshot-id": 7}],
            "snapshot-log": [],
            "properties": {},
        }
    [warning] = copy(ids(3), *append)["warnings"]
    assert "job `night` committed earlier" in warning


def user_defined_type():
    member = {"name": "x", "type": "long", "nullable": False, "metadata": {}}
    kind = {
        "type": "udt",
        "class": "example.Point",
        "sqlType": {"type": "struct", "fields": [member]},
    }
    define("t", {"point": (kind, {})}, {"minWriterVersion": 2}, {"delta.checkpointInterval": "1"})
    rows = pa.table({"id": [1, 2], "point": [{"x": 5}, None]})
    copy(rows, "t", "--append")
    assert {tuple(json.loads(it["stats"])["nullCount"]) for it in actions("t", "add")} == {("id",)}
    os.remove(entry(0))
    check(read_back("t", ["id", "point"]), rows, "from the checkpoint")


def symlink_manifests():
    def linked():
        manifests = glob.glob("t/_symlink_format_manifest/*/manifest")

        def read(line):
            return pq.ParquetFile(line.strip().removeprefix("file://")).read()["id"].to_pylist()

        return {
            it.split("/")[2]: sorted(id for line in open(it) for id in read(line))
            for it in manifests
        }

    properties = {"delta.compatibility.symlinkFormatManifest.enabled": "true"}
    define("t", {"p": ("string", {})}, {"minWriterVersion": 2}, properties, ["p"])
    copy(pa.table({"id": [1, 2], "p": ["a b/é:", None]}), "t", "--append")
    copy(ids(3), "t", "--append")
    assert linked() == {"p=a b%2Fé%3A": [1], "p=__HIVE_DEFAULT_PARTITION__": [2, 3]}
    copy(pa.table({"id": [4], "p": ["c"]}), "t", "--replace", "--format=delta")
    assert linked() == {"p=c": [4]}


def symlink_checksums():
    properties = {"delta.compatibility.symlinkFormatManifest.enabled": "true"}
    define("t", {}, {"minWriterVersion": 2}, properties)
    copy(ids(1), "t", "--append")
    open("t/_symlink_format_manifest/.manifest.crc", "w").write("crc")
    assert copy(ids(2), "t", "--append")["warnings"] == []
    assert os.listdir("t/_symlink_format_manifest") == ["manifest"]


def strings_with_no_bound():
    rows = pa.table(
        {"id": [1, 2], "text": ["é", "\U0010ffff" * 100], "bytes": [b"a", b"\xff" * 100]}
    )
    copy(rows, "t")
    chunks = [
        pq.read_metadata(it).row_group(0).column(at)
        for it in glob.glob("t/*.parquet")
        for at in [1, 2]
    ]
    assert chunks and all(not it.is_stats_set or it.statistics.has_min_max for it in chunks)
    check(pq.read_table("t"), rows, "read back")


def files_without_their_log():
    define("t", {"p": ("string", {})}, {"minWriterVersion": 2}, {}, ["p"])
    add_files("t", ["a", "a"])
    open(entry(2), "w").write(json.dumps({"remove": {"path": "10.parquet", "dataChange": True}}))
    holds("t", 11)
    shutil.rmtree("t/_delta_log")
    join("t", "t", "--on=id", "--into=no", code=2)
