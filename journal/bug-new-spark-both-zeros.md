# New: a write that is partitioned by a float failed only with the Spark plugin

## How it showed

`CREATE TABLE ... PARTITIONED BY (z) AS` a join failed with a `FileAlreadyExistsException`, where `z` had both 0.0 and -0.0. The same statement ran without the plugin. Other statements fail only without it.

## The cause

Spark's writer sorts the two zeros as one value, and gives each a folder. If they alternate, it opens one file twice. lazyjoin's rows come in another order than those of Spark's join.

## The fix

The joins under such a write stay in Spark (`writes/WriteStrategy.scala`), so the statement runs or fails as it does without the plugin.

## The test

`test_a_join_stays_in_spark_if_a_partition_column_may_have_both_zeros`, which fails without the fix.

## What it cost

Those joins run at Spark's speed. No format or message changed.

## The attempt to break it

An independent review only read the change and its test, and ran neither. Every join under the write gets the tag, and `JoinStrategy` hands over no join that has it. It found no fault, and the fix changed no existing test.
The rule looked for `WriteFiles`, so it did not see a write for which Spark plans no such node.

## Writes with no `WriteFiles`

The same statement was then run on Spark 4.1 with and without the plugin, for both sides of the join. It failed only with the plugin in two more cases:

- **With `spark.sql.optimizer.plannedWrite.enabled` off,** into Parquet and into JSON.
- **Into Iceberg with `write.spark.fanout.enabled` off.** That writer refuses rows that are not clustered by their partition.

Delta, and Iceberg's fanout writer, gave the same rows either way. The rule now asks the command for its partition columns, and not the node under it. It holds for every table but Delta's, so a join
into an Iceberg table that is partitioned by a float now runs at Spark's speed, with either writer. The test gained the first case, and one of the same name in `test_iceberg.py` has the second.

## The attempt to break that

An independent review ran nine more writes on Spark 4.1, with and without the plugin, and with the float from either side of the join. These ran or failed alike: three kinds of `MERGE` into Iceberg and one into Delta, an overwrite of partitions, a plain save, and a stream into Parquet.
Two failed only with the plugin, with an error and never with wrong rows:

- **A stream into Iceberg with fanout off, above a join of two static tables.** That is fixed: a join stays in Spark under a stream's write that sorts by a float. The test in `test_iceberg.py` gained this case, and fails without the fix.
- **A join that is cached and then written.** It is planned before any write is known, so no rule about writes can reach it, and to keep every cached join with a float in Spark would cost far more. Spark promises no order of a join's rows,
  and fails by itself with the float from the other side.

The cached join was fixed later, as [K38](bug-k38-a-cached-join-with-both-zeros.md).
A second review read the rule for streams, and found no fault: it can only keep more joins in Spark. The changed test demands all that it did.
