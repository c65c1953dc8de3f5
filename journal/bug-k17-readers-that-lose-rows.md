# K17: two other readers lost rows of a result under a filter

**Found by** a model that [reviewed the results' statistics](result-indexes-review.md), and left as the readers' faults. They are, but both can be avoided by stating less.

**Spark through Iceberg.** For Spark, NaN is greater than any number. Iceberg skips a file for `x > 3` in three ways, and we saw each with Spark 4.1.4 and Iceberg 1.12.

| It skips by | We now write |
|---|---|
| the file's bounds, which leave NaN out | no bounds for a column that has a NaN, as in Delta and in footers |
| a count of NaNs that equals that of values | no count for such a column |
| a manifest's range of partitions | a range up to infinity, if a partition is NaN |

Leaving out the manifest's ranges also worked, but broke Spark's `manifests` table. A bound may not be NaN, so `p > 'Infinity'` still misses a *partition* of NaN, and Spark narrows the range again if it rewrites the manifest.

**DuckDB 1.4.0.** It skips a chunk of strings that has a count of nulls and no bounds, even for `s = 'a'`. We give no bounds if the greatest value begins with 64 bytes that cannot be raised.
Such a chunk now has no statistics at all, and DuckDB 1.4.0 finds its rows. A longer bound would have had no limit.

**Cost.** Such files are not skipped by those columns. A merged file at first lost the statistics of all its columns ([B153](bug-b153-a-merged-file-with-no-statistics.md)).

**Review.** A model that reviewed it found the bug not wholly fixed: the missed partition of NaN stays a known issue.

**Tests.** `an_iceberg_manifest_states_nothing_by_which_spark_would_skip_a_nan` and `a_footer_states_no_counts_for_strings_that_have_no_bounds` in `cli/tests/binary/table_upkeep.rs`.

## No writer can fix the partition of NaN

Spark 4.1.4 with Iceberg 1.12 read a table with the partitions 1.0 and NaN. Each filter should find one row.

| The manifest's writer | `p > 3` | `p > 'Infinity'` | `isnan(p)` |
|---|---|---|---|
| Spark, in a table of its own | 0 | 0 | 1 |
| a join | 1 | 0 | 1 |
| Spark's `rewrite_manifests`, in the join's table | 0 | 0 | 1 |

Spark's rewrite computes the ranges from the files' partition values alone, and the only true value there is NaN. So nothing that a join writes survives it.
Before the rewrite, only a bound of NaN or no ranges at all would pass `p > 'Infinity'`. The format forbids the first, and the second broke Spark's `manifests` table when we tried it.
`spark_finds_a_partition_of_nan_above_infinity` in `table_upkeep.rs` applies Spark's rule to our manifest, and is expected to fail.

## The latest review

A model that reviewed this argument found no fault in it.
