# No ordinary join may explode

Three reports from other engines' trackers each had an ordinary statement that DuckDB ran in a tenth of a second, and lazyjoin in 6 s or never.

| Statement | Why |
|---|---|
| Events, sessions and users, joined by their ids and by `tenant` | Inner joins went from the largest table down, by any key. The two largest shared only `tenant`, of 20 values: five billion pairs. TPC-DS's queries 72 and 85 have the same shape. |
| `ON a = b OR (a IS NULL AND b IS NULL)`, or any `OR` of keys | No conjunct was an equality, so every pair was tested. |
| A count, a `DISTINCT` or a `LIMIT` over a many-to-many join | All 500 million pairs were made first. |

## Where the counts come from

The catalog knows only rows and bytes. These were weighed, and only the last was built.

| Source | Against it |
|---|---|
| Rows alone, taking a key to have as many values as its smallest table has rows | It gives `tenant` 100,000 values. It would order the first statement well by luck, and cannot tell a many-to-many join from any other. |
| Parquet's `distinct_count`, or dictionary sizes | Few writers fill in the first. Neither covers an expression or a pair of columns, and a table format's files are not opened before the scan. |
| Sketches taken at `attach` | An attach decodes only the first rows of a file. Every column would have to be decoded, for each table, whether or not a query follows. |
| Choosing each join when its inputs exist | The first join is the one that explodes, and the list of stages is logged with the job. |
| **Samples, on demand** | Each costs a round trip, and up to 65,536 keys. |

The compiler does no I/O, so it returns *probes* with its plan, as it does the names of missing tables. The client has the leader sample them, as a kind of dry run, and compiles again.
Most statements need none or one round. A table whose own key is unique cannot multiply rows, so the larger side of such a join is never probed.

What is estimated is the chance that two rows have equal keys, and not the number of distinct keys. A small sample cannot give that number, but it does give the chance, which also weighs hot keys as a join does.
A sample is the first rows of up to eight splits, and tables are often written key by key. Counted naively, four adjacent rows for each key in 100 million rows would look like 4,500. So equal pairs within a stretch of
neighbours count once, and only those between stretches are scaled up to the table.

## The order

A search for the smallest sum of estimated results was not built. It would make most plans bushy, and a join's result has no bound on its size, so it cannot be a lookup: a star of six tables would go from one shuffle to several.
The old order is good whenever no join multiplies rows, so it stays, with two rules more.

1. A join that gives each row over two partners waits while any other has a key.
2. If all would, the one with the fewest goes next. Its table is first joined to each neighbour that drops half of its rows, or that adds a key.

A filter that lies two tables away from such a join is not seen. The plan that guards keys which can fail keeps its fixed order.

## `OR`

The null-safe spelling is rewritten only where it filters, since it is null where `IS NOT DISTINCT FROM` is false. Any other `OR` whose branches all have keys becomes a union, in which each branch excludes the earlier ones.
That needs no row ids and no `DISTINCT`. Semi and anti joins are chains of anti joins, and an outer join adds such a chain to the pairs.

The first version took the right columns of an outer join's last link from its left side, because an anti join's flow lists the columns that it has had. Seven of the first 120 random statements were refused for that.

## Many-to-many joins

The first design counted each side's equal rows, and multiplied the aggregates by the counts. Each function would have needed a rule of its own, and `sum` a wider type.
Aggregating one side to *states*, and merging those after the join, needs neither: a state that is repeated for each partner is merged as often. It uses the steps that `count(DISTINCT)` already had.

Only functions that cannot fail go early, since they also see the rows that the join would have dropped. Rows are never merged by a float, whose zeros are equal but not the same.
A `LIMIT n` keeps `n` rows of each key on each side, which leaves at least `n` pairs if there were as many. It still scans both tables.

## What it gained

With no cluster and three threads, on a busy machine, and each run once. The first three are the reports' own scripts, with a debug build after the change.

| Statement | Before | After | DuckDB |
|---|--:|--:|--:|
| Events, sessions and users | over 60 s | 1.2 s | 0.13 s |
| The null-safe `OR`, of 40,000 rows a side | 24 s | 0.4 s | 0.02 s |
| A limit, a count and a `DISTINCT` over 500 million pairs | 6 to 14 s | 1.2 s each | 0.09 to 0.16 s |
| TPC-DS 85 at scale 1, in CPU seconds | over 99 | 1.3 | |

All 99 queries of TPC-DS now give DuckDB's rows at scale 1. Query 72 gained nothing: it took 3.5 CPU seconds before and 5.6 after, while the load made its neighbours rise by 1.4 times.
It no longer joins two large tables by the item alone. But it repeats each row of the inventory for the seven days of its week, because the calendar has 200 years, and its filter for one of them was taken to drop nearly all rows.
600 random statements of these three kinds agreed with DuckDB, and `random_hard_joins.rs` keeps writing them.

Several `count(DISTINCT)` have since come to [share a shuffle](cpu-of-statements.md). Nothing is thinned before a lookup, or below the last join of a chain.
