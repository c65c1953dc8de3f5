# B49: a `WITH` that was used twice was two different tables

A model that tested SQL found it. It split the latest scans of 40,000 parcels by a flag and united the halves. Up to 10,000 parcels were lost and as many doubled.
`WHERE total = (SELECT max(total) FROM hubs)` over a sum of doubles gave no row. Both exited with 0.

## The cause

Each use was planned and run by itself. Ties, `any_value`, `LIMIT` and the order of a sum depend on the order in which blocks arrive, so two runs differ.
The planner made such copies too: of the subquery of `NOT IN` and of `IN` as a value, to count its nulls, and of a subquery whose alias is used again.

## The fix

Such a relation is now one stage, whose result every use scans. [shared-relations.md](shared-relations.md) has the design and its cost.

I expected to change the catalog as well, for a stage that is made again after one of its two readers has ended. That was a wrong guess: `Earlier::lose` already forgets all that was made from a stage which is to run again.
It had been written for checks, and now has a test with two readers. No test loses a shared stage on real processes.

Looking for other places that choose the same rows twice found two: [the tasks of a hot key](bug-new-a-hot-key-had-several-latest-rows.md), and [the stage of a check](bug-b53-checks-counted-other-rows.md).

## The tests

`a_relation_that_is_read_twice_is_one_table` and `a_shared_relation_is_one_stage_with_only_the_rows_and_columns_that_some_reader_wants` in `cli/tests/binary/query_repeats.rs` fail on 48ea14f5.
The random statements with a `WITH` pass there too, so they only guard the new plans.
DuckDB 2.0.1 could not judge the case of an alias: it gave `false` for `SELECT id IN (...) AS x ... WHERE x`.

## A bug that the fix caused

A model that tested the fix found that `sum(s::INT) ... GROUP BY kind` failed on rows which neither reader wanted, if one had `kind = 'num'` and the other `kind LIKE 'n%' AND z > 0`.
Only comparisons with constants got an `OR` of their own, and the `OR` of everything read the sum, so it stayed above the groups.

Each node of the shared plan now gets the `OR` of those conjuncts that can go down to it, in their written order. One `OR` for each column, of any test, would have been shorter.
But it would miss a test of two group columns, and part a cast of one column from its guard on another. The `WITH` under "Guards" in `cli/tests/binary/queries.sql` fails with the first fix. Two more forms, with two group columns and with `row_number()`, now run too, but DuckDB fails on them, so their rows were not compared.
