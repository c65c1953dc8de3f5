"""The cases of `partition_names.rs`, which follow those of `writing.py` and use its functions."""
# ruff: noqa: F821


def escaped_columns() -> None:
    for at, name in enumerate(["km/h", "a=b", "ship%20day", "50%", "ship\nday", "ship\tday"]):
        rows = pa.table({"id": [1, 2], name: [5, 6]})
        for kind in ["parquet", "delta", "iceberg"]:
            table = f"{kind}{at}"
            copy(rows, table, f"--format={kind}", f"--partition-by={name}")
            check(read_back(table, ["id", name]), rows, table)
            only = join(
                table, "ids.parquet", "--on=id", f'--left-where="{name}" = 6', f"--into={table}-6"
            )
            assert only["rows"] == 1, table
        check(pq.read_table(f"parquet{at}"), rows, "pyarrow")


def lookalikes() -> None:
    rows = pa.table({"id": [1, 2], "km/h": [5, 6], "km%2Fh": [70, 80]})
    for at, by in enumerate(["km/h", "km%2Fh", "km/h,km%2Fh"]):
        for kind in ["parquet", "delta"]:
            table = f"{kind}{at}"
            copy(rows, table, f"--format={kind}", f"--partition-by={by}")
            check(read_back(table, rows.column_names), rows, table)
            where = '--left-where="km/h" = 6 AND "km%2Fh" = 80'
            only = join(table, "ids.parquet", "--on=id", where, f"--into={table}-6")
            assert only["rows"] == 1, table


def backslash() -> None:
    for row in [1, 2]:
        copy(pa.table({"id": [row]}), "a\\b", "--format=delta", "--append")
    assert join("a\\b", "a\\b", "--on=id", "--into=back")["rows"] == 2


def overflowing_values() -> None:
    rows = pa.table(
        {"id": pa.array([-(2**31)], pa.int32()), "t": pa.array([2**63 - 1], pa.timestamp("us"))}
    )
    for at, field in enumerate(["truncate(10, id)", "hour(t)"]):
        copy(
            rows, f"t{at}", "--format=iceberg", f"--partition-by={field}", code=2, says="partition"
        )
