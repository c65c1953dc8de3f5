"""What can befall a refreshed Delta or Iceberg table between two nights."""

import functools
import shutil

from deltalake import write_deltalake
from lake.engine import failed, succeeded

from .history import ORDINARY_NIGHT, History, Query
from .results import Delta, Iceberg, IcebergInCatalog

# Its files get a hidden column, since they lack the key.
KEYLESS = {"how": "full", "left_out": ("k", "key")}


def begun(trial, name, result, **others):
    history = History(trial, f"{name}_{result.__name__.lower()}", result, **others)
    history.night(expect=["full"], because="does not exist")
    history.night(*ORDINARY_NIGHT)
    return history


def hidden_files(history, pattern):
    return [
        it
        for it in history.result.root.glob(f"**/_lazyjoin/lazyjoin-*/**/{pattern}")
        if it.is_file()
    ]


def only_a_refreshed_table_is_replaced_without_the_flag(result, trial):
    history = begun(trial, "foreign", result)
    assert len(hidden_files(history, "record-*")) == 1
    history.night(flags=["--replace"], expect=[None])
    assert not hidden_files(history, "*")
    failed(history.start("--refresh"), "--replace")
    history.night(flags=["--refresh", "--replace"], expect=["full"], because="no refresh made")
    history.night(*ORDINARY_NIGHT)


def a_damaged_record_or_index_costs_one_full_join(result, trial):
    history = begun(trial, "damaged", result)

    def flip(path):
        return path.write_bytes(
            bytes(it ^ (at in range(200, 400)) for at, it in enumerate(path.read_bytes()))
        )

    for pattern in ["record-*", "hidden-*"]:
        for damage in [flip, lambda path: path.unlink()]:
            damage(max(hidden_files(history, pattern), key=lambda it: it.stat().st_size))
            history.night(*ORDINARY_NIGHT, expect=["full"])
            assert (
                len(
                    {it.parts[it.parts.index("_lazyjoin") + 1] for it in hidden_files(history, "*")}
                )
                == 1
            )
    history.night(*ORDINARY_NIGHT)


def a_dry_run_a_retry_and_an_idle_night_commit_nothing(result, trial):
    history = begun(trial, "idle", result)
    history.new_day()
    assert succeeded(history.start("--refresh", "--dry-run"))["refresh"] == "incremental"
    first = history.night(flags=["--refresh", "--job-id=tonight"])
    again = history.night(flags=["--refresh", "--job-id=tonight"], expect=["written"])
    key = "delta_version" if result is Delta else "iceberg_snapshot_id"
    assert first[key] == again[key] == history.night(expect=["unchanged"])[key]


def another_writer_a_compaction_or_a_restore_costs_one_full_join(trial):
    history = begun(trial, "rivals", Delta)
    table, rows = history.result.table, next(history.result.readings())[1].slice(0, 2)
    for change in [
        lambda: write_deltalake(table(), rows, mode="append"),
        lambda: table().optimize.compact(),
        lambda: table().restore(table().version() - 1),
    ]:
        change()
        history.night(expect=["full"], because="another writer")
        history.night(History.update_small_rows)


def a_copy_of_a_table_deletes_nothing_of_the_original(trial):
    original, copy = begun(trial, "original", Delta), History(trial, "copy", Delta)
    shutil.copytree(original.result.root, copy.result.root)
    copy.night(expect=["full"])
    original.night(*ORDINARY_NIGHT)


def a_table_without_vectors_is_joined_in_full_until_it_allows_them(trial):
    history = History(trial, "plain", Delta)
    history.night(flags=[], expect=[None])
    history.night(flags=["--refresh", "--replace"], expect=["full"], because="deletion vectors")
    history.night(*ORDINARY_NIGHT, expect=["full"], because="deletion vectors")
    history.result.table().alter.set_table_properties({"delta.enableDeletionVectors": "true"})
    history.night(*ORDINARY_NIGHT)


def our_checkpoint_keeps_the_vectors_and_the_record(trial):
    history = begun(trial, "checkpoint", Delta)
    while history.night(History.update_small_rows, History.late_scans)["delta_version"] < 10:
        pass
    for version in range(10):
        (history.result.root / f"_delta_log/{version:020}.json").unlink()
    history.night(*ORDINARY_NIGHT)


def spark_reads_and_vacuums_a_refreshed_delta_table(trial):
    history = begun(trial, "spark", Delta, query=Query(**KEYLESS), flags=["--partition-by=memo"])
    table = f"delta.`{history.result.root}`"
    trial.spark.conf.set("spark.databricks.delta.retentionDurationCheck.enabled", "false")
    trial.spark.sql(f"ALTER TABLE {table} SET TBLPROPERTIES (delta.enableRowTracking = true)")
    history.night(*ORDINARY_NIGHT)
    trial.spark.sql(f"VACUUM {table} RETAIN 0 HOURS")
    history.night(*ORDINARY_NIGHT)
    trial.spark.sql(f"DELETE FROM {table} WHERE id < 20")
    history.night(expect=["full"], because="another writer")


def spark_reads_and_expires_a_refreshed_iceberg_table(trial):
    history = History(
        trial,
        "spark",
        IcebergInCatalog,
        query=Query(**KEYLESS),
        flags=["--partition-by=bucket(2, id)"],
    )
    name = history.result.name
    history.night(flags=[], expect=[None])
    # The catalog's own bucket takes no Puffin files.
    trial.spark.sql(
        f"ALTER TABLE lake.{name} SET TBLPROPERTIES ('write.data.path' = 's3://plain/{name}')"
    )
    history.night(flags=["--refresh", "--replace"], expect=["full"])
    history.night(*ORDINARY_NIGHT)
    for version in [2, 3]:
        trial.spark.sql(
            f"ALTER TABLE lake.{name} SET TBLPROPERTIES ('format-version' = {version}, 'write.delete.mode' = 'merge-on-read')"
        )
        history.night(*ORDINARY_NIGHT)
        trial.spark.sql(f"CALL lake.system.rewrite_manifests('{name}')")
        trial.spark.sql(f"CALL lake.system.expire_snapshots('{name}', TIMESTAMP '9999-01-01')")
    history.night(*ORDINARY_NIGHT)
    trial.spark.sql(f"DELETE FROM lake.{name} WHERE id < 20")
    history.night(expect=["full"], because="another writer")


FOR_BOTH = [
    only_a_refreshed_table_is_replaced_without_the_flag,
    a_damaged_record_or_index_costs_one_full_join,
    a_dry_run_a_retry_and_an_idle_night_commit_nothing,
]
FOR_DELTA = [
    another_writer_a_compaction_or_a_restore_costs_one_full_join,
    a_copy_of_a_table_deletes_nothing_of_the_original,
]
FOR_DELTA += [
    a_table_without_vectors_is_joined_in_full_until_it_allows_them,
    our_checkpoint_keeps_the_vectors_and_the_record,
]
CASES = {
    f"format {result.__name__}: {case.__name__}": functools.partial(case, result)
    for case in FOR_BOTH
    for result in [Delta, Iceberg]
}
CASES |= {f"format Delta: {case.__name__}": case for case in FOR_DELTA}
