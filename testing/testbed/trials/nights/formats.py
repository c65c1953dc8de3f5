"""What can befall a refreshed Delta or Iceberg table between two nights."""

import functools
import shutil

import pyarrow as pa
from deltalake import write_deltalake
from lake.engine import assert_same, failed, succeeded

from . import inputs
from .history import ORDINARY_NIGHT, SMALL, History, Query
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


def a_full_night_names_its_table(trial):
    history = begun(trial, "named", Delta)
    history.night(History.filter_big, expect=["full"], because="named_delta_big`)")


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


def a_result_gains_and_widens_the_columns_that_an_input_does(result, trial):
    name = f"evolving_{result.__name__.lower()}"
    history, big = History(trial, name, result), trial.home / "input" / f"{name}_big"
    small = inputs.Folder(trial, trial.engine, f"{name}_other", SMALL)
    history.inputs[0].offer(history.big)
    narrow = pa.schema({"k": pa.int64(), "id": pa.int32(), "weight": pa.float32()})
    wide = pa.schema(
        {"k": pa.int64(), "id": pa.int64(), "weight": pa.float64(), "more": pa.string()}
    )
    for schema, rows, expected in [
        (narrow, [(7, 1, 0.5), (8, 2, 1.5)], "full"),
        (wide, [(7, 1 << 40, 0.1, "new"), (8, 2, 1.5, None)], "full"),
        (wide, [(7, 1 << 40, 0.1, "new"), (8, 3, 1.5, "later")], "incremental"),
    ]:
        rows += [(key, *rows[0][1:]) for key in range(9, 30)]
        small.schema, partners = schema, inputs.arrow_table(rows, schema)
        small.offer([inputs.File(0, None, tuple(rows))])
        flags = ["--on=k", f"--select=v,{','.join(schema.names)}", *history.result.flags]
        summary = succeeded(trial.engine.start("join", big, small.root, *flags, "--refresh"))
        assert summary["refresh"] == expected, summary["refresh_reason"]
        scans = [(row[0], row[2]) for file in history.big for row in file.rows]
        scans = inputs.arrow_table(scans, pa.schema({"k": pa.int64(), "v": pa.int64()}))
        for reader, found in history.result.readings():
            assert_same(found, scans.join(partners, "k", join_type="inner"), reader)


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
    a_result_gains_and_widens_the_columns_that_an_input_does,
]
FOR_DELTA = [
    a_full_night_names_its_table,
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
