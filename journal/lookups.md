# Lookups: every worker reads the small table itself

The nightly query joins scans to parcels, and then to depots and routes. As three joins, the large result is written and shuffled three times.

## Getting the table to the workers

| Option | Verdict |
|---|---|
| A third side of the join, scanned into runs and pulled | The ledger's box would gain an axis, and passes would drop the runs. |
| One holder decodes and serves the rows, as for a [sieve](sieve.md) | It sends less after a selective filter, but needs a format and a checksum of its own. |
| In the job's descriptor | Rows would pass through the leader. |
| **Each worker reads the Parquet files** | The scan's own reader handles deletes, partition values, evolved schemas and predicates. |

A file that a worker lacks is read from its holders by chunks, each verified by the checksum in the catalog, so only the chunks of the wanted columns travel. The load begins when the join opens, and so hides behind the scan.
The ledger knows nothing of it: every worker has the same verified files in the same order.

## Probing

A lookup is resolved as an inner join of the row with the table, so its keys have a join's types and casts. The planner chooses between the two by size, and the answer must not depend on that.
A pair is two row numbers. Only keys are copied, and a key that the join has repeated is looked up once. The table ends with a row of nulls, which is the partner of every unmatched row of a left lookup.
So where each row has one partner, the input's columns pass on untouched.

The row's side of a key is made in memory, and the table's by a scan. That is two pieces of code, and when floats and nested columns became keys, only the scan learned of them: a lookup on a float matched nothing.
Both now share the code that stores a computed key, and the test compares each kind of key with DuckDB.

## What it costs

12 million scans, 1 million parcels, 295 depots and 5,000 routes, 312 MB in all, in one process with 4 threads on a busy machine. These are CPU seconds of three alternating runs.

| | Seconds | Median over the plain join |
|---|---|---|
| The plain join | 8.8, 9.4, 9.4 | 1 |
| With two lookups (Q2) | 9.4, 9.7, 10.6 | 1.03 |
| The same as three joins (`--lookup-size 1`) | 37.7, 38.3, 38.9 | 4.1 |

The worst pair of runs has a ratio of 1.13. Probing was under 5% of the profile, so an array in place of the hash table, for small integers, was not built. Nothing here was timed on a cluster.

## A table that is too large

The lookups of one join may take as much as a worker's largest task, which is a quarter of its runs' memory, and the runs give that up. `status` tells the planner the smallest such limit. Joins with large lookups count as [heavy](memory-of-open-joins.md), and run one at a time.
The planner's guess is twice the decoded bytes and 80 for each row. The worker measures the real size, and beyond the limit the job [starts over without lookups](bug-k34-a-lookup-too-large.md).
