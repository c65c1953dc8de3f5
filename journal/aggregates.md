# Aggregates and first rows

## The problem

`GROUP BY`, `DISTINCT` and `row_number() <= n` must run inside a task that may have 6 MiB, on columns of any Parquet type, with DuckDB's results.
They also want all rows of a group in one task. That switches off local hot partitions and cut covers, which are how a join survives a hot key.

## How it was measured

One process with four threads read 10 million scans (395 MB, Zipf 0.9, 1% null keys, 28 days) and a million parcels on 5,000 routes. The *hot* table is half of those scans, with 40% on one key.
The machine had two to five times more work than cores, so the figures are CPU seconds, user plus system, and runs of one build differ by up to 20%. Nothing here was timed on a quiet machine, on a cluster or against Comet.

| With `--memory 4GiB` | Three runs | Median, against the plain join |
|---|---|---|
| the plain join, all columns | 8.8, 8.5, 7.5 | 1 |
| Q3, the latest scan of each parcel | 2.9, 2.6, 2.6 | 0.31 |
| Q5, repeated scans dropped | 5.5, 5.6, 5.3 | 0.65 |
| Q6, totals for each route and day | 3.9, 4.3, 4.7 | 0.50 |

## Groups are compared as they are stored

The plan was to use DataFusion's `GroupValues`. That needs every group as an Arrow array, and a way back for the result. We have neither for lists, maps or intervals, and the way back would lose `INT96`, narrow integers and metadata.
`rows/grouping/collation.rs` gives each stored leaf SQL's equality, order and hash instead, and the table is the `Numbering` that the join already has. It is no slower:

| Nanoseconds for a row, the best of three | 1,000 groups: ours | DataFusion's, with the conversion | 200,000 groups: ours | DataFusion's |
|---|---|---|---|---|
| one integer | 8 | 6 | 17 | 22 |
| two integers and a date | 16 | 18 | 36 | 48 |
| 18 bytes of text | 16 | 22 | 42 | 55 |
| text and an integer | 14 | 18 | 62 | 74 |

For the same reason `min`, `max`, `arg_min`, `any_value` and `first` are one operation, which *picks* a stored row. Sums, counts, variances and the bitwise functions *fold*, with DataFusion's accumulators (`predicate/fold.rs`).
Its sums wrap around, so integers and decimals of up to 19 digits are summed in 128 bits, and wider ones in 256. An average is a sum and a count, because DuckDB's is a double made from the exact sum.

The first table hashed a null as it did a zero. Groups of twenty nullable booleans could then have had a million keys with one hash.

## One external sort serves every spill

A full table, or a full buffer of first rows, is sorted by the hash of its groups and written as a run. Runs are merged in as many passes as memory demands.
Spilling by hash partitions would save the sort, but it cannot divide one giant group, which a plain `row_number()` must order. So the sort was needed anyway, and it is the only mechanism. [Conditions](conditions.md) use it too.

First rows before a join become new blocks of their partition, so every path of the joiner works on them unchanged. In memory, only the rows' words are compacted, and strings keep their dictionary codes.

With `--memory 16MiB`, the whole process had at most 46 MiB of private memory in Q5 and Q6 on the hot table, and with groups, maxima and numbers over rows of 6.4 MB.

## Hot keys

**Combining in the scan** (`rows/scan/combiner.rs`), when one row of each group is wanted. A second scan must ship the same rows, so nothing may depend on memory or on batches. Two other designs were reasoned and not built:

- Dropping a row if an earlier one of its group beats it needs no copies. But scans arrive in order of time and the latest is wanted, so it would drop nothing.
- Reducing fixed windows copies every row, whether or not it has a rival.

So the first groups to come get a place in a table of 1 MiB, and the others pass by. On Zipf keys this saves no CPU in one process, which was a wrong guess: it costs what shipping the rows would have.
It stays because it takes a hot key's rows off one link and one task. That gain was not measured on a cluster.

**Spreading** (`rows/scan/spread.rs`), when the groups have more columns of the big table than the key. The plan's samples give each key that exceeds an average partition a number of *ways*. The big table's rows choose a way by those other columns, and the other table's rows take every way.
The ledger needs no change, since a copy is one more shipped row. The copied side cannot emit rows alone, and gets no match counts. Null keys match nothing, so they spread without copies.

| Each change by itself | Without | With |
|---|---|---|
| combining, Q3 | 3.1, 2.6, 2.7 | 2.9, 2.6, 2.6 |
| combining, Q3 on the hot table, 1 GiB | 2.1, 2.0; 270 MB resident | 2.0, 1.8; 210 MB |
| combining, Q5, where it finds nothing and rests | 6.1, 5.3, 5.2 | 5.5, 5.6, 5.3 |
| spreading, Q5 | 5.9, 5.3, 4.8 | 5.5, 5.6, 5.3 |
| spreading, Q5 on the hot table, 1 GiB | 4.2, 5.0; 3.4 and 4.3 s of wall time | 3.1, 3.2; 2.2 and 2.3 s |
| yielding groups that contain the key after each partition, Q6 | 3.9, 4.3, 4.7 | 3.9, 4.3, 4.7 |
| the same with 256 MiB, where it avoids spills | 7.2, 7.4 | 6.1, 6.4 |

Looking groups up by hash first, and then comparing a column at a time, took the combiner from 18% of Q3's profile to 10%, and the table from 10% of Q6's to 6%.
Together with 128-bit sums for narrow decimals, which were not measured apart, it took Q6 from 4.2, 4.6, 5.0 to the figures above.

## What is left

- No aggregate is combined before a join's exchange. If its groups have no other column of the big table, or one with few values, a hot key's rows still meet in a few tasks. The cure is to aggregate the big table first, and weigh the other side's values by its counts.
- Q6's partial step hardly shrinks its rows, since a task has about as many as there are groups. Its second stage reads 3.2 million states for about 140,000 groups.
- `median`, `string_agg` and `list` have no bounded state, and are refused. So are `corr`, `product`, `approx_count_distinct` and an average of times.
