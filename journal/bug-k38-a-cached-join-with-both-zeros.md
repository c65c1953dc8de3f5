# K38: a cached join failed when it was written partitioned by a float

**Found by** a model that reviewed [the fix for writes straight from a join](bug-new-spark-both-zeros.md).

**How it showed.** `join.cache().write.partitionBy("z")` failed only with the plugin, where `z` had both 0.0 and -0.0.

**Cause.** Spark sorts the two zeros as one value and writes them as two partitions, so it fails if they alternate. A cached join is planned before any write is known, so the rule that keeps such joins in Spark never saw it. `localCheckpoint` failed in the same way.

| Option | Why it was taken or not |
|---|---|
| Keep every join with a float column in Spark | The planner is not told that it plans a cache, so this would reach most joins. |
| Have the write go round the cache, and join again in Spark | The cache may hold rows that its tables no longer have. A checkpoint has no plan at all. |
| **Sort the zeros apart** | The write then succeeds in any order, with the same rows in the same partitions. Only this was built. |

**Fix.** `SignedZeros` adds the sign to the sort of a write that is partitioned by a float and reads a cache or an RDD.
With `plannedWrite` off, Spark sorts once more by itself. That sort keeps ties in order unless it spills, so there a task that spills can still fail, as it can without the plugin.

**Cost.** Such a write of plain files sorts twice, even if no join is behind its cache. It was not timed.

**Tests.** `test_a_kept_join_is_written_to_the_partitions_of_both_zeros` has four cases, and `test_a_cached_join_is_written_to_the_partitions_of_both_zeros` is for Iceberg. All fail without the fix.
They replace an expected failure which demanded that the join stay in Spark. They demand the same table, from a join that is handed over.

**This fix was undone,** since it caused [B161 and B163](bug-b161-a-sort-for-signed-zeros.md) in queries with no join. The expected failure is back.
A second try should reach only caches that hold a join which was handed over, and should extend the user's own sort and not add one.

## The second fix

That try was weighed and not built. A checkpoint has lost its lineage, so nothing says whether a join is behind it, and any change to a sort risks B161 again.

The first option was taken instead, since its objection fell: the planner can tell from its stack that it plans a cache or a checkpoint, as it does for [`tail`](bug-b66-random-split-overlaps.md).
If those rows have a float at any depth, their joins stay in Spark (`Callers`). No plan is changed, and a query with no join is not looked at, so B161 and B163 cannot return.

**Cost.** A cached join with a float runs at Spark's speed. Any other is still handed over.

**What remains.** A float that is computed from a cache that had none, and the checkpoint of a frame that has been planned before. Only keeping every cached join in Spark would reach the first.

**Tests.** Three cases of `test_a_cached_join_stays_in_spark_if_a_partition_column_may_have_both_zeros` fail without the fix, each in its write. The fourth computes its float later, and is expected to fail.

## The third fix

Both remaining cases now write their table, from a join that is still handed over. `SignedZeros` adds the sign as a key to the sort that the write already has, after the keys that its writer demands.
It runs after Spark has dropped needless sorts, and never adds a sort, which caused B161. It names only columns that the sort has, unlike the fix that caused B163.
It reaches a cache whose plan has a `LazyJoin`. A checkpoint has no lineage, so it reaches any RDD once lazyjoin has completed a join in the application.

To plan a checkpoint again in Spark, as is done for `tail`, was weighed and not built. Spark copies the old plan's partitioning to the checkpoint, so a later grouping could be wrong.

**Cost.** Such a sort has one more key for each float. It was not timed.

**What remains.** Writes whose plan has no sort to extend. With `plannedWrite` off the writer makes its own, and that case is expected to fail.
By the code, the same holds for a checkpoint that is already sorted by the float, and buckets with `sortBy` get the sign too late. Neither was run.

**Tests.** Two cases of `test_a_kept_join_is_written_to_the_partitions_of_both_zeros` fail without the fix. They replace the expected failure above, which demanded that the join stay in Spark, and demand the same table from a join that is handed over.
`test_a_cached_join_is_written_to_the_partitions_of_both_zeros` is for Iceberg, and was not run without the fix.
