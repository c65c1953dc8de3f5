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
The rule looks for `WriteFiles`, so it would not see a write for which Spark plans no such node. That was not tried.
