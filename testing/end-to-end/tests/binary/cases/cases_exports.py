"""What `export` writes is read back as the table was."""

import os

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from rig import ALONE, case, cluster, outcome, unless, write


@case
def partition_columns_keep_their_types_through_an_export() -> str | None:
    columns = {
        "code": "CASE WHEN id = 0 THEN 'NULL' ELSE id::VARCHAR END",
        "seen": "TIMESTAMPTZ '2027-01-01 10:00:00+02'",
        "local": "TIMESTAMP '2027-01-01 10:00:00'",
        "fee": "(id + 8.5)::DECIMAL(9, 2)",
        "late": "id = 0",
        "small": "nullif(id, 1)::SMALLINT",
    }
    query = f"SELECT id, {', '.join(f'{it} AS {name}' for name, it in columns.items())} FROM range(3) x(id)"
    reading = f"SELECT id, {', '.join(columns)} FROM {{}} ORDER BY id"
    with cluster(2) as nodes:
        nodes.must("sql", query, "--into=t", "--partition-by", ",".join(columns))
        nodes.must("export", "t", "out")
        nodes.must("load", "back", "out")
        nodes.must("export", "back", "again")
        types = [sorted(map(str, nodes.must("describe", it)["columns"])) for it in ("t", "back")]
        wanted, loaded = (nodes.must("sql", reading.format(it))["values"] for it in ("t", "back"))
    in_place = outcome("sql", reading.format("'again'"), *ALONE).must()["values"]
    return (
        unless(wanted == loaded == in_place, f"{wanted} became {loaded}, and then {in_place}")
        or unless(types[0] == types[1], f"the types differ: {types}")
        or unless(pq.read_table("out").num_rows == 3, "pyarrow has other rows")
    )


@case
def polars_reads_json_and_untyped_columns_of_a_result_as_those_of_its_input() -> str | None:
    write("a.parquet", id=[1], none=pa.nulls(1), body=pa.array(["{}"]).cast(pa.json_()))
    with cluster(2) as nodes:
        nodes.must("load", "t", "a.parquet")
        nodes.must("sql", "FROM t", "--into=result")
        nodes.must("sql", "FROM t", "--into=t", "--append")
        for name in "result", "t":
            nodes.must("export", name, name)
    wanted, *found = (
        pl.read_parquet(it).schema for it in ("a.parquet", "result/*.parquet", "t/*.parquet")
    )
    return unless(found == [wanted] * 2, f"Polars reads {found} for {wanted}")


@case
def a_type_that_one_export_states_changes_no_value_of_another_folder() -> str | None:
    with cluster(2) as nodes:
        query = "SELECT 1 AS id, 150::INT AS zip, 1.25::DECIMAL(9, 2) AS fee"
        nodes.must("sql", query, "--into=t", "--partition-by=zip,fee")
        nodes.must("export", "t", "out")
    write("out/zip=0150/fee=1.259/0.parquet", id=pa.array([2], pa.int32()))
    reading = "SELECT zip::TEXT, fee::TEXT FROM 'out' WHERE id = 2"
    found = outcome("sql", reading, *ALONE).must()["values"]
    return unless(found == [["0150", "1.259"]], f"zip=0150/fee=1.259 is read as {found}")


@case
def the_types_that_one_export_states_change_no_value_of_another() -> str | None:
    os.mkdir("lake")
    with cluster(2) as nodes:
        for night, values in enumerate(["150::INT, 1.25::DECIMAL(9, 2)", "'0150', '1.259'"]):
            query = f"FROM (VALUES (1, {values})) t(id, zip, fee)"
            nodes.must("sql", query, "--into=t", "--replace", "--partition-by=zip,fee")
            nodes.must("export", "t", f"lake/night={night}")
        nodes.must("load", "back", "lake")
        found = nodes.must("sql", "SELECT zip, fee FROM back ORDER BY night")["values"]
    return unless(found == [["150", "1.25"], ["0150", "1.259"]], f"the table has {found}")
