"""Appends and statements that change a cluster's table in part, which must leave the rest of it as it was."""

import itertools
import json
import os
import random
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from cases_control import state
from cases_disks import disk, on_a_disk
from rig import (
    ALONE,
    Missed,
    Nodes,
    Outcome,
    arrow,
    awaited,
    case,
    cluster,
    end,
    outcome,
    preloading,
    stall_timeout,
    unless,
    until,
    write,
)


@contextmanager
def loaded(*tables: str) -> Iterator[Nodes]:
    """Each from the folder of its name."""
    with cluster(2) as nodes:
        for table in tables:
            nodes.must("load", table, table)
        yield nodes


@case
def a_delete_of_no_row_does_not_fail_a_rival_update() -> str | None:
    write("t/0.parquet", k=range(0, 20000, 2), v=[0] * 10000)
    with cluster(2, env=preloading("faults.c", SYNC_MICROS=20_000)) as nodes:
        nodes.must("load", "t", "t")
        for _ in range(5):
            idle = nodes.begin("sql", "DELETE FROM t WHERE k = 7", "--json")
            update = nodes.outcome("sql", "UPDATE t SET v = v + 1 WHERE k % 100 = 0")
            end(idle)
            if update.code:
                return f"the update {update}"
    return None


@case
def values_in_brackets_are_each_cast_to_their_column() -> str | None:
    empty = "SELECT 0::BIGINT AS n, '' AS s WHERE false"
    outcome("sql", empty, "--into=t", "--format=delta", *ALONE).must()
    insert = "INSERT INTO t (n, s) (VALUES (9007199254740993, 7), (1e3, 0.50))"
    outcome("sql", insert, *ALONE).must()
    rows = outcome("sql", "FROM t ORDER BY n", *ALONE).must()["values"]
    return unless(rows == [["1000", "0.50"], ["9007199254740993", "7"]], f"it stored {rows}")


@case
def an_append_does_not_give_old_rows_the_default_of_its_source() -> str | None:
    """The source's footer has what Spark writes after `ADD COLUMN x BIGINT DEFAULT 7`."""
    write("t/0.parquet", id=[0])
    write("t/1.parquet", id=[1], x=[1])
    columns = {"id": {}, "x": {"EXISTS_DEFAULT": "7L", "CURRENT_DEFAULT": "7"}}
    kind = {"type": "long", "nullable": True}
    fields = [kind | {"name": name, "metadata": it} for name, it in columns.items()]
    schema = json.dumps({"type": "struct", "fields": fields})
    footer = {"org.apache.spark.sql.parquet.row.metadata": schema}
    pq.write_table(pa.table({"id": [2], "x": [2]}, metadata=footer), "new.parquet")
    with loaded("t") as nodes:
        nodes.must("load", "new", "new.parquet")
        nodes.outcome("sql", "FROM new", "--into=t", "--append")
        old = nodes.must("sql", "SELECT x FROM t WHERE id = 0")["values"]
        return unless(old == [[None]], f"an old null is now {old}")


@case
def an_append_of_other_ordered_categories_leaves_a_table_that_can_be_read() -> str | None:
    for name, categories in ("t", ["light", "heavy"]), ("new", ["light", "bulky"]):
        size = pa.DictionaryArray.from_arrays(pa.array([0, 1], pa.int8()), categories, ordered=True)
        write(f"{name}/0.parquet", size=size)
    with loaded("t", "new") as nodes:
        append = nodes.outcome("sql", "FROM new", "--into=t", "--append")
        read = arrow("cat", "t", *nodes.flags)
        return unless(not isinstance(read, Outcome), f"the append {append}, and then cat {read}")


@case
def a_change_of_one_row_keeps_the_zones_and_categories_of_its_columns() -> str | None:
    seen = pa.array([1798846200_000000] * 2, pa.timestamp("us", "Europe/Oslo"))
    write("t/0.parquet", id=[1, 2], seen=seen, hub=pa.array(["a", "b"]).dictionary_encode())
    with loaded("t") as nodes:

        def types() -> Any:
            return arrow("cat", "t", *nodes.flags).schema.types

        before = types()
        update = "UPDATE t SET seen = now(), hub = 'a' WHERE id = 2"
        for statement in update, "INSERT INTO t VALUES (3, now(), 'a')":
            nodes.must("sql", statement)
            if types() != before:
                return f"`{statement}` changed the types to {types()}"
    return None


@case
def folders_with_leading_zeros_still_join_with_integers_after_a_delete() -> str | None:
    for month in 1, 2, 10:
        write(f"scans/month={month:02}/0.parquet", id=[month])
    write("months/0.parquet", month=[1])
    join = ["join", "scans", "months", "--on=month", "--into=out", "--replace"]
    with loaded("scans", "months") as nodes:
        nodes.must(*join)
        nodes.must("sql", "DELETE FROM scans WHERE id = 10")
        again = nodes.outcome(*join)
        return unless(again.get("rows") == 1, f"the join {again}")


@case
def a_time_with_microseconds_can_be_set_in_a_column_of_milliseconds() -> str | None:
    write("t/0.parquet", seen=pa.array([0], pa.timestamp("ms")))
    with loaded("t") as nodes:
        update = nodes.outcome("sql", "UPDATE t SET seen = TIMESTAMP '2027-01-01 10:00:00.123456'")
        return unless(update.code == 0, f"the update {update}")


@case
def an_insert_reports_its_changed_rows() -> str | None:
    write("t/0.parquet", id=[0])
    with loaded("t") as nodes:
        changed = nodes.must("sql", "INSERT INTO t VALUES (1), (2)").get("changed_rows")
        return unless(changed == 2, f"`changed_rows` is {changed}")


@case
def a_computed_duration_gets_the_unit_of_its_table() -> str | None:
    fine, coarse = pa.duration("ns"), pa.duration("us")
    write(
        "t/0.parquet",
        wait=pa.array([3600 * 10**9], fine),
        waits=pa.array([[3600 * 10**9]], pa.list_(fine)),
    )
    write(
        "new/0.parquet",
        wait=pa.array([3600 * 10**6], coarse),
        waits=pa.array([[3600 * 10**6]], pa.list_(coarse)),
    )
    values = [
        "SELECT coalesce(wait, 0) AS wait FROM new",
        "SELECT CASE WHEN wait > 0 THEN - (0 - wait) END AS wait FROM new",
        "SELECT max(wait + 0) AS wait FROM new",
        "SELECT lag(it, 0) OVER () AS wait FROM (SELECT DISTINCT abs(wait) AS it FROM new)",
        "SELECT 0 AS wait WHERE false UNION ALL SELECT wait FROM new",
        "SELECT unnest(waits) AS wait FROM new",
        "SELECT wait::BIGINT * 1000 AS wait FROM new",
    ]
    with loaded("t", "new") as nodes:
        for query in values:
            nodes.must("sql", query, "--into=t", "--append")
            nodes.must("sql", f"INSERT INTO t (wait) VALUES (({query}))")
        nodes.must("sql", values[0], "--into=stored")
        nodes.must("sql", "FROM stored", "--into=t", "--append")
        nodes.must("sql", "SELECT list(wait) AS waits FROM new", "--into=t", "--append")
        nodes.must("sql", "UPDATE t SET wait = new.wait + 0 FROM new WHERE t.wait IS NULL")
        merge = "MERGE INTO t USING new ON false WHEN NOT MATCHED THEN INSERT (wait) VALUES"
        nodes.must("sql", f"{merge} (greatest(new.wait, 0))")
        nodes.must("sql", "UPDATE t SET wait = wait * 2 // 2")
        # It may be twice the time, or the same time in another unit.
        for doubtful in ["wait * 2", "wait // 2", "sum(wait)", "avg(wait)"]:
            query = f"SELECT {doubtful} AS wait FROM new"
            for words in [[query, "--into=t", "--append"], [f"INSERT INTO t (wait) {query}"]]:
                if (ended := nodes.outcome("sql", *words)).code != 2:
                    return f"`{words[0]}` {ended}"
        both = "SELECT wait::BIGINT FROM t UNION ALL SELECT unnest(waits)::BIGINT FROM t"
        seconds = [int(it) / 10**9 for [it] in nodes.must("sql", both)["values"]]
        return unless(seconds == [3600] * 20, f"the table has {seconds} seconds")


def write_hours() -> None:
    for name, unit, count in [("t", "ns", 10**9), ("new", "us", 10**6), ("coarse", "ms", 10**3)]:
        write(f"{name}/0.parquet", wait=pa.array([3600 * count], pa.duration(unit)))


@case
def a_product_of_a_duration_stays_in_doubt_beside_another_unit() -> str | None:
    write_hours()
    with loaded("t", "new") as nodes:
        for statement, code in [
            ("UPDATE t SET wait = t.wait + new.wait * 2 FROM new", 2),
            ("UPDATE t SET wait = coalesce(new.wait // 2, t.wait) FROM new", 2),
            ("INSERT INTO t SELECT wait FROM t UNION ALL SELECT wait * 2 FROM new", 2),
            ("UPDATE t SET wait = t.wait * 2 + t.wait + new.wait::BIGINT * 1000 FROM new", 0),
        ]:
            if (ended := nodes.outcome("sql", statement)).code != code:
                return f"`{statement}` {ended}"
        [[count]] = nodes.must("sql", "SELECT wait::BIGINT FROM t")["values"]
        return unless(int(count) == 4 * 3600 * 10**9, f"the table has {count} nanoseconds")


@case
def a_stored_computed_duration_keeps_its_unit_through_changes() -> str | None:
    write_hours()
    with loaded("t", "new", "coarse") as nodes:
        for change, code in [
            (["FROM new", "--into=stored", "--append"], 0),
            (["FROM coarse", "--into=stored", "--append"], 2),
            (["INSERT INTO stored VALUES (0)"], 2),
            (["UPDATE stored SET wait = 0 WHERE wait < 0"], 2),
        ]:
            nodes.must("sql", "SELECT abs(wait) AS wait FROM new", "--into=stored", "--replace")
            nodes.must("sql", *change)
            if (ended := nodes.outcome("sql", "FROM stored", "--into=t", "--append")).code != code:
                return f"after `{change[0]}`, an append {ended}"
        counts = nodes.must("sql", "SELECT wait::BIGINT FROM t")["values"]
        seconds = [int(it) / 10**9 for [it] in counts]
        return unless(seconds == [3600] * 3, f"the table has {seconds} seconds")


@case
def an_insert_leaves_a_table_its_rule_for_copies() -> str | None:
    write("t/0.parquet", k=range(100))
    with cluster(4, worker_flags=lambda name: ["--rack", "a" if name < "w2" else "b"]) as nodes:
        nodes.must("load", "t", "t")
        nodes.must("sql", "INSERT INTO t VALUES (100)", "--copies-across=machines")
        rule = nodes.tables()["t"]["redundancy"]
        return unless(rule == "two_racks", f"the whole table's rule is now {rule}")


@case
def the_last_holders_of_a_table_drain_until_an_append_to_it_has_committed() -> str | None:
    write("t/0.parquet", pad=[b""])
    with cluster(2, worker_flags=lambda name: ["--drain-time=600s"]) as nodes:
        nodes.must("load", "t", "t")
        for name in "w2", "w3", "w4":
            pad = [random.randbytes(1000) for _ in range(3000)]
            write(f"{name}/input/new/{name}.parquet", pad=pad)
            nodes.add(name, flags=("--bandwidth=4Mbit",))
        nodes.must("attach", "new", "new", "--min-copies=1")
        words = ["sql", "FROM new", "--into=t", "--append", "--job-id=night", "--json"]
        append = nodes.begin(*words, stall_timeout(15))
        awaited(lambda: append.poll() is not None or state(nodes, "night") == "running")
        for name in nodes.workers:
            nodes.processes[name].terminate()
        if state(nodes, "night") == "committed":
            raise Missed("the append may have committed before the drain")
        ended = end(append)
        return unless(ended.code == 0, f"the append {ended}")


@case
def the_export_of_an_appended_table_has_its_exact_values_in_pandas() -> str | None:
    import pandas as pd

    wanted = [2**53 + 1, 2**53 + 3]
    for name, ids in ("t", wanted[:1]), ("new", pd.array([wanted[1], None], "Int64")):
        os.mkdir(name)
        pd.DataFrame({"id": ids}).to_parquet(f"{name}/0.parquet")
    with loaded("t", "new") as nodes:
        nodes.must("sql", "FROM new", "--into=t", "--append")
        nodes.must("export", "t", "out")
    found = sorted(pd.read_parquet("out")["id"].dropna().tolist())
    return unless(found == wanted, f"pandas reads {found} for {wanted}")


@case
def the_leased_versions_of_a_table_still_share_its_files_after_a_retirement() -> str | None:
    for number in range(6):
        write(f"t/{number}.parquet", pad=[random.randbytes(100) for _ in range(2000)])
    write("row/0.parquet", pad=[b""])
    with cluster(4) as nodes:

        def stored(*names: str) -> int:
            paths = [path for it in names for path in Path(it, "data/store").glob("*/*.parquet")]
            sizes = {}
            for path in paths:
                # A surplus copy may be trimmed just now.
                with suppress(FileNotFoundError):
                    found = path.stat()
                    sizes[found.st_ino] = found.st_size
            return sum(sizes.values())

        for table in "t", "row":
            nodes.must("load", table, table)
        one_copy = sum(path.stat().st_size for path in Path("t").iterdir())
        for _ in range(6):
            nodes.must("sql", "FROM row", "--into=t", "--append")
            arrow("cat", "t", "--lease=1h", *nodes.flags)
        leaver = min(max(nodes.holders("t"), key=len))
        nodes.must("retire", nodes.address(leaver))
        copies = stored(*set(nodes.workers) - {leaver}) / one_copy
        return unless(copies < 2.5, f"the disks have {copies:.1f} times the table's bytes")


@case
def an_append_that_waits_for_a_rack_does_not_fail_the_others_of_its_table() -> str | None:
    write("t/0.parquet", k=[0])
    append = ["sql", "SELECT 1::BIGINT AS k", "--into=t", "--append", "--json"]
    with cluster(2, 3, worker_flags=lambda name: ["--rack=a"]) as nodes:
        nodes.must("load", "t", "t")
        nodes.add("w2", "w3", "w4", "w5", flags=("--rack=a",))
        nodes.add("w6", flags=("--rack=b",))
        nodes.must("load", "later", "t")
        # Without the table's holders, the append stays between its result and its commit.
        nodes.take_down("w0", "w1")
        stuck = nodes.begin(*append, "--copies-across=racks", "--stall-timeout=1h", "--job-id=a")
        try:
            awaited(lambda: nodes.outcome("job", "a").get("stages") == {"all": 2, "ended": 2})
            nodes.take_down("w6")
            nodes.add("w0", "w1")
            small = [*append, "--copies-across=machines", "--stall-timeout=15s"]
            failed = [it for it in map(end, [nodes.begin(*small) for _ in range(24)]) if it.code]
        finally:
            stuck.kill()
    overtaken = [it for it in failed if "kept replacing" in it.error]
    if failed and not overtaken:
        raise Missed(f"an append {failed[0]}")
    return f"{len(overtaken)} appends failed, and one {overtaken[0]}" if overtaken else None


@case
def the_repeat_of_the_job_that_made_a_table_does_not_call_an_insert_a_replacement() -> str | None:
    make = ["sql", "SELECT 0::BIGINT AS k", "--into=t", "--replace", "--job-id=first"]
    with cluster(2) as nodes:
        nodes.must(*make)
        nodes.must("sql", "INSERT INTO t VALUES (1)")
        repeat = nodes.outcome(*make)
        is_warned = repeat.code == 2 and "would erase" in repeat.error
        return unless(is_warned and "replaced" not in repeat.error, f"the repeat {repeat}")


@case
def appends_across_machines_bring_their_table_back_into_two_racks() -> str | None:
    """The large file takes longer to copy than the gap between two commits."""
    write("t/0.parquet", pad=[random.randbytes(1000) for _ in range(2000)])
    write("row/0.parquet", pad=[b""])
    append = ["sql", "FROM row", "--into=t", "--append", "--copies-across=machines"]
    with cluster(3, worker_flags=lambda name: ["--rack", "b" if name == "w2" else "a"]) as nodes:
        for table in "t", "row":
            nodes.must("load", table, table)
        nodes.take_down("w2")
        nodes.must(*append)
        shutil.rmtree("w2/data/store")
        nodes.add("w2", flags=("--rack=b", "--bandwidth=2Mbit"))

        def is_spread() -> bool:
            nodes.must(*append)
            return all("w2" in it for it in nodes.holders("t"))

        return unless(until(is_spread), "some files stay in one rack")


@case
def an_append_across_machines_does_without_a_rack_that_takes_no_copy() -> str | None:
    write("t/0.parquet", k=[0])
    with cluster(0) as nodes:
        nodes.add("w0", "w1", flags=("--rack=a",))
        nodes.add("w2", flags=("--rack=b",))
        nodes.must("load", "t", "t")
        nodes.kill("w2")
        on_a_disk(nodes, "w2")
        disk("w2").set_health("full")
        insert = nodes.outcome("sql", "INSERT INTO t VALUES (1)", "--copies-across=machines")
        return unless(insert.code == 0, f"the insert {insert}")


def beside_a_feed(edit: list[str], feed: Callable[[int], str], wanted: list[int]) -> str | None:
    """`t` has so many partitions that the edit's recut outlasts several commits of the feed.

    `wanted` are the values of `v` in the shop that the feed leaves alone.
    """
    days = range(100)
    write("rows/0.parquet", day=days, v=days, shop=pa.array(["a"] * 100).dictionary_encode())
    with cluster(2, env=preloading("faults.c", SYNC_MICROS=20_000)) as nodes:
        nodes.must("load", "rows", "rows")
        nodes.must("sql", "FROM rows", "--into=t", "--partition-by=day")
        running, numbers = nodes.begin("sql", *edit, "--json"), itertools.count()

        def has_ended() -> bool:
            nodes.must("sql", feed(next(numbers)))
            return running.poll() is not None

        if not until(has_ended):
            running.kill()
        if (ended := end(running)).code != 0:
            return f"the edit {ended}"
        rows = arrow("cat", "t", *nodes.flags).to_pylist()
        found = sorted(it["v"] for it in rows if it["shop"] == "a")
        return unless(found == sorted(wanted), f"the table has {found}")


@case
def an_update_commits_beside_inserts_of_no_row() -> str | None:
    idle = "INSERT INTO t FROM rows WHERE v > 100"
    return beside_a_feed(["UPDATE t SET v = -1"], lambda _: idle, [-1] * 100)


@case
def an_append_commits_beside_inserts_of_new_categories() -> str | None:
    append = ["FROM rows", "--into=t", "--append"]
    insert = "INSERT INTO t (day, shop) VALUES (0, '{}')"
    return beside_a_feed(append, insert.format, [*range(100)] * 2)
