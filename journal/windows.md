# Windows, grouping sets and sorted aggregates

## The problem

A trial with 21 nightly models had 13 refused, and TPC-DS had 22 of its 99 queries refused. Windows caused 17 of those 35 refusals, and `ROLLUP` ten.

## Windows read a tape, so no partition has to fit in memory

The plan was to sort with `SortedRuns`, call DataFusion's `PartitionEvaluator`, and refuse a partition that does not fit. Reading the budgets ruled that out before anything was built. A workspace is usually 64 MiB, and all steps that hold rows share a third of it. At 100 bytes a row, `sum(x) OVER (PARTITION BY day)` would have been refused from about 130,000 rows a day.

| Option | Why not |
|---|---|
| DataFusion's evaluators on whole partitions | The limit above. `lag` of a struct or of an INT96 would also lose its stored type on the way through Arrow. |
| DataFusion's bounded evaluators, which stream | They cannot do `percent_rank`, `cume_dist`, `ntile`, or a frame that ends with the partition, which is the commonest in TPC-DS. Its sliding sums subtract, so one NaN or 1e300 spoils every later frame. |
| A queue for `min` and `max`, and subtraction for sums | A second implementation of each aggregate, and the queue is as long as the frame. |
| **Positions on a tape, and a segment tree of `GROUP BY`'s states** | Chosen. |

The sorted rows of all of a task's partitions lie on one *tape*, in memory or in chunks in scratch. Columns of running counts are appended: of partitions, of sets of peers, and of the values that `IGNORE NULLS` counts. Every edge of a frame is then "the first position at which this column reaches that value", and one function, `Reader::seek`, finds them all. `lag` and `nth_value` copy the stored bytes at a position.

Aggregates use the accumulators of `GROUP BY`, which are DataFusion's. A level of the tree is another tape, with the state of four entries of the level below, and is built only when a frame needs it. Neighbours with one frame share one group, so a total over the partition costs about 4/3 updates a row. A running sum costs about three merges a row for each level, which is the price of having one mechanism.

Two things that looked simpler were wrong:

- **A seek that only walks forward.** `t - INTERVAL 1 MONTH` falls when `t` goes from 30 March 23:00 to 31 March 01:00, since both days become 28 February. So it walks both ways.
- **A reader that keeps one chunk.** A seek looks at the rows on both sides of an edge, and the sort ends chunks at the ends of partitions. It would have decoded two chunks for each row. It keeps two.

The bound of a `RANGE` is an ordinary computed column, `key - distance`, so its types and its overflows are the evaluator's. The default of `lag` is a `CASE` on `lag(true)`. A `row_number()` that stands alone is still a `Firsts`, which can drop rows early. Beside other functions it shares their sort, or they could disagree about ties.

## Grouping sets repeat rows

`Step::Sets` yields each batch once for each set, with some leaves null, which copies nothing. The usual aggregate follows, so `DISTINCT`, `FILTER` and spilling needed no change. Aggregating once by all columns, and repeating the states, would be faster, but needs a separate way for `DISTINCT`. It has not been tried.

The grand total has a row even if the input has none. A union with a second aggregate would have added two stages. Instead each task yields one blank row for that set, and every aggregate gets a filter that is null in it.

DataFusion sees a plain `GROUP BY`, and would push `HAVING a IS NULL` below it. The same fence that guards an aggregate with no groups prevents that.

## Sorted aggregates are windows

`median`, `string_agg` and `list` had been refused because their states have no bound. Here they have no states. A window over the group numbers its rows, or builds the value in its first row, and `any_value` takes that. The cost is that all rows are shuffled, with no partial aggregate, and that one task sorts a group.

DuckDB's interpolation was found by trying formulas on 300 random cases for each type:

| Type | `lo*(1-d) + hi*d` | `lo + (hi-lo)*d` | What matched all 300 |
|---|--:|--:|---|
| `DOUBLE` | 249 | 218 | `fma(lo, 1-d, hi*d)` |
| `BIGINT` | 247 | 240 | the same |
| `DECIMAL(9, 2)`, truncated | 296 | 296 | `fma(hi-lo, d, lo)`, truncated |
| `DECIMAL(30, 2)`, truncated | 116 | 116 | `lo + trunc((hi-lo)*d)` |

With either obvious formula, one decimal in a hundred would have been off by a cent. A fused multiplication is rounded in one defined way, so it is the same on every worker.

`approx_count_distinct` stayed refused, and was [an exact count for a while](cpu-of-statements.md). DuckDB gives 102 for the numbers below 100, and only its own hash would reproduce that.

## Generated rows

`Step::Unnest` repeats a row for each element of a list, or for each number below a count. A series and `VALUES` are such a count on the one row of a `SELECT` with no `FROM`. A union of one stage for each row of `VALUES` would have met the limit of 256 stages at 128 rows.

DataFusion sees `unnest` as a window function that is partitioned by the columns which pass through. It then pushes exactly the right filters below it, and the rules for subqueries and shared relations needed no new case.

DuckDB adds the months of a series one step at a time, so one from 30 January goes on with 28 February and 28 March. A series of months that starts after the 28th is refused.

## The table of time zones was stale

The first version used `chrono-tz`, which the binary already had. A test of a few familiar zones would have passed, but one of every zone found [B255](bug-b255-stale-time-zones.md).

## What the new steps mean elsewhere

`Steps::are_reproducible` and `is_refreshable_in_part` name the steps that they trust. So a stage with a new one gets no twins, and `--refresh` runs it in full. A task that runs again may break ties in another way, which is as right, since the ledger accepts only one result for a partition. A `WITH` that has a window and is read twice is computed once, so its readers agree. The Spark plugin writes none of these constructs. The stored job gains three variants of `Step`, and no old line changes.

## Printed rows

A table has no order, and giving it one needs ranges from a sample, and an order of files that merging and every reader keep. Printing needs less. The statement gets a last `row_number()` by its `ORDER BY`, of which it keeps a million and one, and the client sorts by that number. The bound lets each task drop rows before the one task that numbers them, so `FROM scans` does not send a whole table there. The temporary table has the lease that listings already had, so a killed command leaves nothing. At first it did leave its table: the leader looked for leases only among tables that are not stored, which a trial with `kill -9` showed.
