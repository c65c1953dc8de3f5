# The CPU time of statements, beside DuckDB's

**The bar** is a median of at most 1.0 times DuckDB's CPU time, and at worst 3, where DuckDB needs at least 10 CPU seconds. It had never been measured.
`testing/testbed/trials/sql_cost.py` now does so, and compares the rows. It has TPC-DS, and 14 models of a nightly pipeline over 100 million scans.

All figures are single runs with no cluster and eight threads, on a machine with a load of 50 to 250. DuckDB's own times moved by up to a third between runs.

| Suite | Rows | Median before | After | Worst after |
|---|---|--:|--:|--:|
| Pipeline, the models that take DuckDB 10 s or more (ten before, nine after) | equal | 0.94 | 0.86 | 3.9, distinct counts |
| Pipeline, all 14 | equal | 1.32 | 1.52 | 14, a count of four days |
| TPC-DS, scale 1 | 99 equal, none empty | 6.3 | 6.9 | 27, query 40 |
| TPC-DS, scale 10 | 98 equal, one empty | 5.2 | 4.7 | 36, query 72 |

lazyjoin's totals fell from 777 to 576 CPU seconds for the pipeline, from 134 to 127 at scale 1, and from 1,005 to 835 at scale 10. Where a median rose, DuckDB's total had fallen too, by a tenth.

**So the median is met for the pipeline's long statements, and the worst case is not.** The five shorter models take 1.3 to 14 times as much, and would count at a larger size. TPC-DS is far from the bar, though at these scales only one of its queries takes DuckDB 10 s.

## What each change gained

| Change | Statement | CPU seconds before | After | Cost |
|---|---|--:|--:|---|
| A `LIMIT` ends its scans and joins | `FROM scans LIMIT 2` | 49 | 2.8 | A join that ends early has no counts of matched rows. |
| Distinct aggregates share a shuffle | three `count(DISTINCT)` by day | 268 | 210 | Each row is grouped once for each set. |
| Empty strings are compared without `memcmp` | the same | 210 | 138 | One more branch. |
| Subtotals are made from each task's groups | `ROLLUP` of 600 depots | 54 | 16 | One more pass if nearly every row is a group. |
| A selective join goes first | TPC-DS 13, 21, 46 and 68 | 18, 4.8, 13, 8.9 | 8.4, 1.1, 6.6, 4.2 | More samples. Queries 27, 32 and 47 took about 1.3 times as long. |

The last three came in one build, so the `ROLLUP`'s gain includes that of the comparison.

**`LIMIT`.** Stopping the whole stage at the leader would have needed a ledger that commits with splits uncovered. So each task stops by itself, and the cost still grows with the number of splits.
A scan ships exactly the first `n` rows of its split, since every scan of a split must find the same totals. A join still decodes its remaining blocks for their checksum. Only the first step that holds rows may end the input, or it would pass on unfinished groups.

**Distinct aggregates** use the step of grouping sets. The earlier plan, with a shuffle for each set, stays for over 48 columns, and for states from before a many-to-many join, which take no filter.
The first build gained little: 29% of its time was in `memcmp`, for strings of length zero. A column of nulls has no buffer, and the likely cause is a masked load from an unmapped address.

**The order of joins** changes only in statements that aggregate. A refresh can follow any other, and would join in full whenever a sample changed its plan.

**`approx_count_distinct` was the exact count,** until it was taken out as a new feature, with `MERGE … USING (columns)`. [This patch](runs/sql-features-of-0.2.0.patch.xz) has both. DuckDB gives 102 for the numbers below 100, and 101 for the same numbers as text. Only a copy of its hashes for every type would reproduce that.
A sketch of our own would give a third answer, and refusing stops models that only need a good count. The exact one is within any estimate's error, and costs a shuffle of the distinct values.

## What is left

- **Every row passes through a run.** A scan hashes, packs and checksums it, and the join task decodes it before any lookup or aggregate. Counting scans by depot takes 150 ns a row against DuckDB's 22, and no function has over 8% of that. Aggregating in the scan would need another kind of check than the rows' checksum.
- **Each split parses its file's whole footer,** and again for statistics. TPC-DS's generator writes one file a table, with a footer of 570 kB, and that is about a quarter of the time of its short queries.
- A filter's table that is joined after an outer join does not thin the scan (query 40).
