"""Statements with no cluster, whose rows must be DuckDB's."""

import re
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
from rig import ALONE, Outcome, arrow, case, known_issue, outcome, unless, write


def table(name: str, query: str) -> None:
    Path(name).mkdir()
    duckdb.sql(f"COPY ({query}) TO '{name}/0.parquet'")


def as_text(relation: duckdb.DuckDBPyRelation) -> list[tuple[Any, ...]]:
    return sorted(relation.project("COLUMNS(*)::VARCHAR").fetchall(), key=repr)


def difference(*statements: str, may_refuse: bool = False) -> str | None:
    """Of the first statement that has one."""
    duck = duckdb.connect(config={"threads": 1})
    duck.sql("SET TimeZone = 'UTC'")
    for file in Path().glob("*/0.parquet"):
        duck.sql(f"CREATE VIEW {file.parent} AS FROM '{file}'")
    for statement in statements:
        wanted, found = as_text(duck.sql(statement)), arrow("sql", statement, "--arrow", *ALONE)
        if isinstance(found, Outcome):
            if not (may_refuse and found.code == 2):
                return f"`{statement}` {found}"
        elif (rows := as_text(duck.from_arrow(found))) != wanted:
            return f"`{statement}` gave {rows[:5]}, and DuckDB {wanted[:5]}"
    return None


@case
def a_group_of_a_rollup_is_known_by_its_meaning_and_not_its_spelling() -> str | None:
    seen = "TIMESTAMP '2027-01-01 10:00' + to_days(i % 2) AS seen"
    table("scans", f"SELECT i % 2 AS depot, nullif(i % 3, 2) AS lane, {seen} FROM range(6) t(i)")
    return difference(
        "SELECT date(seen) AS day, seen, count(*) FROM scans GROUP BY ROLLUP (seen::DATE, seen)",
        "SELECT ifnull(lane, 9) AS l, lane, count(*) FROM scans GROUP BY ROLLUP (coalesce(lane, 9), lane)",
        "SELECT depot AS region, depot AS site, count(*) FROM scans GROUP BY ROLLUP (region, site)",
        "SELECT depot, sum(count(*)) OVER (ORDER BY depot RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM scans GROUP BY CUBE (depot, depot + 1)",
        may_refuse=True,
    )


@case
def the_median_of_two_equal_decimals_is_that_decimal() -> str | None:
    amount = Decimal("98765432.123456701")
    write("rates/0.parquet", amount=pa.array([amount] * 2, pa.decimal128(18, 9)))
    ((median,),) = outcome("sql", "SELECT median(amount) FROM rates", *ALONE).must()["values"]
    return unless(Decimal(median) == amount, f"the median is {median}")


@case
def the_last_nanosecond_of_a_year_is_in_that_year() -> str | None:
    opens, kind = 1798761600 * 10**9, pa.timestamp("ns", "UTC")
    closes = opens + 365 * 86400 * 10**9 - 1
    write("periods/0.parquet", opens=pa.array([opens], kind), closes=pa.array([closes], kind))
    units = ["year", "month", "day", "second"]
    return difference(*(f"SELECT date_diff('{it}', opens, closes) FROM periods" for it in units))


@case
def a_series_up_to_infinity_is_refused() -> str | None:
    table("prices", "SELECT TIMESTAMP 'infinity' AS valid_to")
    series = "TIMESTAMP '2027-01-01', (SELECT max(valid_to) FROM prices), INTERVAL 1 DAY"
    days = outcome("sql", f"FROM generate_series({series})", *ALONE)
    return unless(days.code == 2, f"the statement {days}")


@case
def a_geometry_as_text_is_not_its_bytes() -> str | None:
    table("depots", "SELECT 'POINT (10 59)'::GEOMETRY AS place")
    return difference("SELECT place::VARCHAR FROM depots", may_refuse=True)


@case
def an_order_that_comes_through_a_join_is_kept() -> str | None:
    table("scans", "SELECT i % 40 AS depot, i % 40 * 7 % 40 AS kg FROM range(400) t(i)")
    ranked = "(SELECT depot, sum(kg) AS kg FROM scans GROUP BY depot ORDER BY kg DESC)"
    hidden = "(SELECT depot FROM scans GROUP BY depot ORDER BY depot % 5 DESC, max(kg))"
    rows = f"{ranked}, (SELECT sum(kg) AS total FROM scans)"
    return difference(
        f"SELECT depot, total FROM {rows} LIMIT 3",
        f"SELECT depot, total, row_number() OVER () FROM {rows}",
        f"SELECT string_agg(depot) FROM {rows} WHERE kg > total * 0.044",
        f"SELECT first(depot), last(depot), any_value(nullif(depot, 17)), list(depot) FROM {rows}",
        f"SELECT DISTINCT ON (depot % 3) depot FROM {rows}",
        f"SELECT count(*) FROM {rows} LIMIT 1",
        f"SELECT depot, lag(depot) OVER (), last_value(depot) OVER (), sum(kg) OVER (ROWS 1 PRECEDING) FROM {rows}",
        f"WITH w AS {hidden} SELECT depot FROM w WHERE depot < (SELECT max(depot) FROM w) LIMIT 4 OFFSET 1",
        f"SELECT depot FROM (SELECT depot + 1 AS depot FROM {hidden} WHERE depot > 3) LIMIT 5",
        f"SELECT depot % 2, first(depot) FROM {hidden} GROUP BY 1",
        f"SELECT depot FROM {hidden} LEFT JOIN (SELECT 3 AS depot) USING (depot) LIMIT 5",
        f"SELECT * FROM (FROM {hidden} LIMIT 9) LIMIT 2",
        f"SELECT count(*) FROM (SELECT DISTINCT depot % 7 FROM {hidden} JOIN scans USING (depot) LIMIT 5)",
    )


@case
def a_distinct_keeps_the_order_of_its_subquery() -> str | None:
    table("scans", "SELECT i // 2 AS depot, i * 7 % 40 AS kg, [i] AS tags FROM range(40) t(i)")
    distinct = "SELECT DISTINCT depot FROM (FROM scans ORDER BY kg DESC)"
    return difference(
        f"{distinct} LIMIT 3",
        f"FROM ({distinct}) LIMIT 3 OFFSET 12",
        f"SELECT count(*), list(depot) FROM ({distinct})",
        "FROM (SELECT DISTINCT depot FROM (FROM scans ORDER BY ALL))",
    )


@case
def the_last_of_rows_that_tie_in_a_subquery_is_not_their_first() -> str | None:
    table("scans", "SELECT i AS id, i % 2 AS day, nullif(i % 3, 2) AS lane FROM range(6) t(i)")
    return difference(
        "SELECT day, first(id) = last(id) FROM (FROM scans ORDER BY day) GROUP BY day",
        "SELECT day, last(lane), last(id) FILTER (lane = 0) FROM (FROM scans ORDER BY id) GROUP BY day",
    )


@case
def the_first_of_a_total_is_that_of_all_rows() -> str | None:
    """DuckDB's optimizer takes it from any one group, so DuckDB is no witness here."""
    table("scans", "SELECT i % 5 AS depot, i * 7 % 40 AS kg FROM range(40) t(i)")
    rows = "(FROM scans ORDER BY kg DESC) GROUP BY ROLLUP (depot) HAVING depot IS NULL"
    found = outcome("sql", f"SELECT first(kg), last(kg) FROM {rows}", *ALONE).must()["values"]
    return unless([list(map(int, it)) for it in found] == [[39, 0]], f"the total has {found}")


@case
@known_issue("B1004", "and DuckDB")
def the_case_of_a_dates_part_tells_it_from_a_group() -> str | None:
    table("scans", "SELECT DATE '2027-01-01' AS seen")
    groups = "ROLLUP (extract(dow FROM seen), seen)"
    return difference(
        f"SELECT extract(DOW FROM seen) FROM scans GROUP BY {groups}", may_refuse=True
    )


@case
@known_issue("B1005", "and DuckDB")
def a_not_in_is_computed_from_the_group_that_it_negates() -> str | None:
    table("scans", "SELECT 1 AS lane")
    groups = "ROLLUP (lane IN (1, 2), lane)"
    return difference(f"SELECT lane NOT IN (1, 2) FROM scans GROUP BY {groups}", may_refuse=True)


@case
def a_condition_on_another_table_guards_a_field_of_json() -> str | None:
    payload = """if(i % 2 = 0, '{"parcel": "' || i % 7 || '"}', 'plain text')"""
    table("events", f"SELECT i AS id, i % 2 AS kind, {payload} AS payload FROM range(3000) t(i)")
    table("kinds", "FROM (VALUES (0, 'json'), (1, 'raw')) t(kind, format)")
    table("parcels", "SELECT i AS id, i::VARCHAR AS code FROM range(600) t(i)")
    field = "(payload ->> 'parcel')"
    return difference(
        f"SELECT count(*) FROM events JOIN kinds USING (kind) WHERE format = 'json' AND {field} = '1'",
        f"SELECT count(*) FROM events WHERE kind IN (SELECT kind FROM kinds WHERE format = 'json') AND {field} = '1'",
        f"SELECT count(*) FROM events e JOIN parcels p ON e.id = p.id OR (kind = 0 AND {field} = p.code)",
    )


@case
def ignore_nulls_may_follow_the_call_of_a_function() -> str | None:
    table("readings", "SELECT i AS id, i // 2 AS day, i * 7 % 3 AS kg FROM range(8) t(i)")
    return difference(
        "SELECT id, last_value(nullif(kg, 0) IGNORE NULLS) OVER (ORDER BY id) FROM readings",
        "SELECT day, lag(max(kg) IGNORE NULLS) OVER (ORDER BY day) FROM readings GROUP BY day",
    )


@case
def the_memory_that_a_long_aggregate_asks_for_is_enough() -> str | None:
    table("notes", "SELECT i AS id, repeat(md5(i::VARCHAR), 3) AS note FROM range(100000) t(i)")
    query = "SELECT string_agg(note ORDER BY id) AS a, list(note ORDER BY id) AS b FROM notes"
    words = ["sql", query, "--into=out", "--threads=2"]
    first = outcome(*words, "--memory=16MiB")
    if not (named := re.search(r"--memory (\d+MiB)", first.error)):
        return unless(first.code == 0, f"the statement {first}")
    second = outcome(*words, "--memory", named[1])
    return unless(second.code == 0, f"with the {named[1]} that it asked for, it {second}")


@case
def a_time_with_a_zone_keeps_its_offset_as_text() -> str | None:
    starts = "TIMETZ '10:00:00+00' AS starts"
    table("shifts", f"SELECT {starts}, TIME '11:00' AS plain, {{'first': starts}} AS parts")
    values = ["starts", "plain", "starts::TIME", "starts + INTERVAL 1 HOUR", "parts.first"]
    values += ["coalesce(starts, '09:00')", "greatest(starts, starts)", "max(starts)"]
    values += ["DATE '2027-01-01' + starts", "starts || '!'", "string_agg(starts)"]
    return difference(
        *(f"SELECT ({it})::VARCHAR FROM shifts" for it in values),
        "SELECT it::VARCHAR FROM (SELECT DISTINCT starts + INTERVAL 1 HOUR AS it FROM shifts)",
        "SELECT starts::VARCHAR FROM (SELECT starts FROM shifts UNION SELECT NULL)",
        "SELECT a.starts::VARCHAR FROM shifts a FULL JOIN shifts b USING (starts)",
    )


@case
def the_least_timestamp_is_finite() -> str | None:
    least = [-(2**63), 1 - 2**63, 0]
    write("times/0.parquet", t=pa.array(least, pa.timestamp("us")))
    write("early/0.parquet", t=pa.array(least[:2], pa.timestamp("us")))
    values = ["t", "isfinite(t)", "year(t)", "t::DATE", "t::TIMESTAMPTZ", "epoch_us(t)"]
    tests = ["t::DATE = '-infinity'", "t::DATE > '-infinity'", "t < '-infinity'"]
    return difference(
        *(f"SELECT ({it})::VARCHAR FROM times" for it in values),
        *(
            f"SELECT count(*) FILTER ({test}) = (SELECT count(*) FROM {it} WHERE {test}) FROM {it}"
            for it in ["times", "early"]
            for test in tests
        ),
    )
