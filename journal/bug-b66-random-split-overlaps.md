# B66: the parts of a `randomSplit` after a join overlapped

**Found by** a model that tested the Spark plugin, in plain use.

**How it showed.** Of 300,000 rows split 80 to 20, about 48,000 were in both parts and as many in neither. With `monotonically_increasing_id()` used twice in a query, nearly every row had two ids.

**Cause.** Each part runs the join again, and draws a seeded number for each position in each partition. Spark's hash partitions are the same each time. lazyjoin's depend on the job's seed, on how it cut its work, and on which worker was free.

| Option | Why it was taken or not |
|---|---|
| Fix the job's seed | Segments, and the tasks that read them, still depend on timing. |
| Add a Spark shuffle and a sort above the join | That is the work which the join was handed over to avoid. |
| Reuse one result for equal joins | The two uses often read different columns, and a result may be gone when the second comes. |
| **Leave the join to Spark** | It is exactly Spark's answer. Only this was built. |

**Fix.** `RowPositions` looks at each whole query before it is planned. A join stays in Spark under a sample, under any expression that is not deterministic, and under an offset or a limit with no order, as in `df.subtract(df.limit(n))`.
It looks from the top because Spark's strategies take several nodes at once, so that the plugin is never asked about some. A shuffle in between is no exception, since adaptive execution and range partitions follow the sizes that they observe.
A limit at the very top was an exception at first, so that `show()` would be handed over.

**What remains.** A plan does not show what code does with an RDD or within `mapPartitions`. One `df.rdd` or a cached join has one result, and so stable partitions. Two separate runs do not. Nor need they agree on the row that `first` or `dropDuplicates` picks, which Spark does not promise either.

**Cost.** Such queries run at Spark's speed. That includes those with `uuid()` or a function that is marked as not deterministic.

**Tests.** `test_the_parts_of_a_random_split_have_every_row_once`, `test_a_row_has_one_generated_id_throughout_a_query` and `test_a_join_stays_in_spark_if_the_positions_of_its_rows_matter`.
The first passed without the fix at first, with 200,000 rows and the default size of partitions. It now has more rows and small partitions, and fails without the fix.

## A final limit

A model that tried to break the fix showed what the exemption of a final limit cost: of `df.limit(1000)`, 915 rows were also in `df.offset(1000)`, and none with the plugin off. The offset ran in Spark, and the limit in lazyjoin.

A join under a final limit with no order, or under a `Tail`, now stays in Spark too. Two limits are still exempt, since no program gets their choice of rows: that of `show()`, which is known by its `ToPrettyString` columns, and one with no columns, as `isEmpty` adds.
To drop the exemption whole would have been simpler, but `join.groupBy(...).count().show()` is how most people first try the plugin. So `show()` may print other rows than without the plugin.

The cost is that `take`, `head` and `LIMIT` with no order run at Spark's speed, also above a grouping. Spark removes the limit above a single row, so `agg(...).first()` is still handed over.

PySpark's `tail` was expected to be covered too, and the test showed that it is not: it has no node in the plan, and reads the end of the frame's own result. At planning it cannot be told from `collect()`, so only keeping every join in Spark would reach it.

`test_a_limit_and_an_offset_or_a_tail_have_every_row_once` fails without the fix. One case of an older test demanded that a final `LIMIT 9` be handed over, and now demands the opposite.

## `show()` and PySpark's `tail`

Both were left, and both could disagree with `take`, which runs in Spark: `take(1000)` and the `tail` of the rest overlapped.

| Option for `tail` | Verdict |
|---|---|
| The Python package replaces `DataFrame.tail` | It would miss everyone who sets `spark.plugins` by hand. |
| A node at the top of each plan that overrides `executeTail` | Every query would change its plan for one rare call, and adaptive execution has run the join's shuffles by then. |
| **The planner looks at its own stack** | Chosen. `tailToPython` plans the frame on the calling thread, so the belief that it cannot be told from `collect()` was wrong. |

`Callers` does that. It can only keep more joins in Spark. If Spark renames the method, the test fails. A frame that has been run or explained is not planned again, and its `tail` is the end of its own `collect()`, each time.

The exemption of `show()` is gone. So `join.groupBy(...).count().show()` runs at Spark's speed unless it has an `orderBy`. A total, and anything sorted, is still handed over.

`test_a_limit_and_pythons_tail_have_every_row_once` and `test_show_prints_the_rows_that_take_gives` fail without the fix. The test that demanded that `show()` be handed over now demands it of a sorted frame and of a total.

## The `tail` of a frame that has a plan

A model that tested the fix found that after `.rdd` or `collect()`, `take` and `tail` together still miss about 18% of the rows.

**Cause.** `take` makes a new plan, whose join stays in Spark. PySpark's `tail` asks the plan that the frame already has, whose join is lazyjoin's.

Stable partitions would not help, since the two calls use different engines. To hand `take` over too would bring back its overlap with `offset`. Neither was built.

**Fix.** The node at the top, which was rejected above, is now `TailInSparkExec`. It answers `executeTail` by planning `Tail` over the running query, as Scala's `tail` does.
The first objection was wrong: a columnar rule sees the finished plan, so only plans with a `LazyJoin` get the node. The second is only a cost, and `Callers` still spares a fresh frame from it.

**Cost.** Such a `tail` runs the join again, in Spark. Under adaptive execution, a frame that was only explained first runs its own shuffles for nothing. A sorted frame keeps its plan.

**Test.** All four cases of `test_a_frame_that_has_a_plan_gives_the_tail_that_take_leaves` fail without the fix.
