# The Spark plugin

## The problem

Users will not keep a second cluster for one join, and will switch off a plugin that gives one wrong answer. Most joins are not between two scans,
so the common case is to do nothing, and that must cost nothing.

## Where it hooks in

It is a planner strategy, which sees the optimized logical join. A physical rule would see exactly what Spark had chosen, but the hooks that come before
exchanges are inserted exist only under adaptive execution, and by then Delta has rewritten a scan with deletion vectors into its own columns and filters. The price is that
the plugin asks for itself whether Spark would broadcast.

The reason for staying is a tag on the logical join, which `spark.sql.extendedExplainProviders` prints. A marker node in the physical plan would show in more
places, but would change the plan of every query that is not handed over, and so might hide a join from Spark's rules or from another plugin.

`minBytes=0` overrides Spark's default broadcast threshold. Otherwise anyone who tried the plugin on small tables would see nothing happen.

## Exactly Spark's meaning

Expressions go through an allow-list. Leaving out whatever could differ on some row would have left out `id + 1`, since Spark wraps or throws where lazyjoin computes in 64 bits.
So the rule is weaker, and enough: on every row a translation has Spark's value or fails, and a failed join is run by Spark. The same path covers files of unexpected types
without reading any footer while planning. Tests switch that fallback off or count it, so it cannot pass for success.

Each use of a column is declared to the engine under a name of its own. That one device gave `ON` semantics for outer joins, repeated names, names that need quotes, and constant columns,
with no change to the engine.

Things that were guessed wrong, and found by the tests:

- The random queries gave back 20 of 300 joins because the engine refused a partition value such as `9999-12-31 00:00:00`. It parsed microseconds by way of nanoseconds. That affected Delta tables too, and is fixed.
- A string that is not UTF-8 joined well, and then failed as Arrow, when it was too late to fall back. Strings now travel as bytes and are relabelled in the executor.
- Spark's channel for plugins cannot load a class from `spark.jars`. The executor exited on the first reply. Messages now cross it as bytes.
- S3A's magic committer cannot commit a job in which no task has committed, so a write ran one empty task, until [tasks came to copy its files](bug-b68-a-cancelled-insert-kept-its-rows.md).
- `PluginContext.hostname` throws in an executor, and the REST API shows no SQL metrics until a query ends, though the page does.

## A Spark job that does nothing

While lazyjoin works, Spark would see idle executors. Dynamic allocation would release them, other jobs would take their cores, and there would be no job to cancel.
So each join has a job whose tasks start the workers and then wait. That gave all of those at once, and the progress bar too. Its tasks last far longer than Spark's own, so it is submitted again if they lose too many executors. Starting workers with their executors instead would have
cost memory in applications that hand nothing over.

A result's segments differ from run to run, so a lost one cannot be recomputed alone, as a shuffle block can. The result has two copies instead, and the loss of both fails the query.

## Writes

| Format | Options | Chosen |
|---|---|---|
| Parquet | have tasks rename through the committer, or rename on the driver | The driver. A task that was retried after its rename would find its file gone, and each file would be copied up to three times in S3. [That bypassed the commit, and was changed](bug-b68-a-cancelled-insert-kept-its-rows.md). |
| Iceberg | commit through the table's API, or add one more task's message to Iceberg's own commit | The message. Overwrites, branches and staged tables then need no code. |
| Delta | take the place of its tasks, or of its commands | The commands. Delta puts its own node on top of the plan and computes statistics from rows, so no hook reaches its commit. It writes no rows into the transaction first, which applies its own rules for modes and schemas. |

Making the Delta table first and inserting afterwards would have been five lines, but readers would see an empty table for as long as the join ran.

## What was compared

Each query ran with the plugin off and on, on two executor processes, with `minBytes=0`. No answer differed. The counts are joins that lazyjoin completed, by the plugin's own metric.

| Suite | Spark | Queries | Errors in Spark itself | Joins completed | Given back |
|---|---|--:|--:|--:|--:|
| TPC-H, scale 0.1 | 4.1.4 | 22 | 0 | 17 | 0 |
| TPC-DS, scale 0.2 | 4.1.4 | 103 | 1 | 179 | 0 |
| Spark's 32 SQL files of joins, with their views stored as Parquet | 4.3.0 | 998 | 322 | 281 | 0 |
| Random queries over awkward values | 4.3.0 | 300 | not counted | 241 | 4 |

The SQL files' errors are those that they test for, and queries that need a setting, a function or a table of Spark's own test harness. The four joins given back were overflows.
Most TPC joins have another join as an input, and so stay in Spark.

One comparison did differ, and not in Spark's favour. From an Iceberg table that Spark had written, `twice > 1.7e308` found 14 rows. From lazyjoin's files it found 37, as the query itself does, since NaN is greater
than any number. The test now compares with the query.

## Spark 3.5

It needs Scala 2.12, and so a second jar, and it lacks the hooks used here for `EXPLAIN` and for Parquet writes. It was not tried.

## Further conditions, lookups and the latest row

These go to `lazyjoin sql` as one statement, with the same lists of files and the same allow-list of expressions. Only shapes that compile to one stage are handed over,
because a lost segment is made again from the first run's plan, and an earlier stage would be cut differently the second time. So a window must be partitioned by the join's keys,
and lookups are limited to 2 MiB of files. A larger lookup is still broadcast by Spark above our join.

A plain join keeps using `lazyjoin join`. Sending it as SQL too would leave one emitter, but it relies on merged keys, which halve the key's cost in a full join. That was not tried.

## Finer rules of the plugin, and its tests

As of release 0.2.

- a side's first rows by `row_number()`, if the window is partitioned by the join's keys and by no float, and the number is not selected. On the padded side of an outer join, or the right of a semi or anti join, or if a key or condition can overflow, those rows may be filtered again only if the workers write the result. The same goes for lookups after first rows on both sides, and for a further condition on the first rows of a semi or anti join.

A plan with a `LazyJoin` has `TailInSpark` at its root. If you later ask that frame for an unsorted `tail`, Spark runs the join, as it does for `take`.

A join that you cache or checkpoint is planned before its write is known. It is handed over if it has no float yet, or if you ran or explained the frame before its checkpoint. The write's sort then tells the zeros apart. Some writes can still fail, such as those with `plannedWrite` off. Write `z + 0.0` for such a column, which has only one zero.

- **The UI.** The `LazyJoin` node in the SQL tab shows the percentage done and the number of slow links, and at the end the rows and bytes. Each slow link is named in the
  driver's log, and among the accumulators of that job's stage. Spark's metrics sinks get `joinsCompleted`, `joinsThatWroteFiles` and `joinsGivenBack`.

`spark/test` is part of `./test`. `spark/test --long` adds all of TPC-H, TPC-DS and Spark's SQL files of joins, 300 random queries, 60 [random pipelines](spark-random-pipelines.md) with killed executors, and tables in S3.
Each compares the answers with the plugin on and off, and counts the joins that lazyjoin really completed. [The journal](spark.md) has the counts.
