# B65: a shuffle above a join lost and doubled rows when segments were made again

**Found by** a model that tested the Spark plugin, by killing executors.

**How it showed.** Both executors were killed while a stage read `joined.rdd.repartition(12)`. The write succeeded with the right count of rows, but about 500,000 of 2,000,000 were missing and as many were doubled.

**Cause.** A round-robin shuffle deals rows out by their order. A segment that is made again has the same rows in another order, and `SegmentRDD` did not say so. Spark takes an RDD with no parents to be `DETERMINATE`,
so it kept the reducers that had read the first deal, and gave the others the second.

**Options.** Sorting each segment would make the order repeat, but every query would pay for a rare fault. `INDETERMINATE` would say too much, since a task's set of rows does repeat, and would have Spark redo or fail plain aggregations too. Neither was built.

**Fix.** The RDD is `UNORDERED`, as the reader of Spark's own shuffle is. Spark derives the rest, for `sortBeforeRepartition=false` too.

**Cost.** None without a fault. After this fault, Spark redoes the stage or fails the query, as it does after its own join.

**Test.** `test_spark_knows_that_a_segment_may_be_made_again_in_another_order` asks Spark what it makes of such a shuffle, and fails without the fix. It kills nothing, since the finder's kills showed the loss only for some inputs.
