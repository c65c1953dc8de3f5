# B74: a join to the latest rows was handed over, and then refused

**Found by** a model that tested the Spark plugin.

**How it showed.** A left join to `r = 1 AND NOT deleted`, to `r = 2`, or with a further condition, was refused with "a job of several stages cannot keep its cuts". Spark then ran it, unless `fallback` was off.

**Cause.** A filter on a side's first rows must come before the join if that side is padded, or is the right of a semi or anti join. That takes two stages, and only a job of one stage can make a lost segment again.
A further condition leads there because Spark derives an `IS NOT NULL` from it.

**The same mistake elsewhere.** Even a plain `r = 1` was refused if the key was a string. The key was declared as bytes and the window's column as text, so lazyjoin took them for two columns.

**Options.** Running such a join without keeping its cuts would fail the query when a segment is lost, which Spark alone survives. It was not built.

**Fix.** Such a join stays in Spark, and `EXPLAIN` says why. A write by the workers keeps no cuts, and is still handed over. The window now names its columns as the keys do. The cost is nil, since Spark ran these joins in the end before.

**Test.** `test_latest_rows_are_handed_over_only_if_lazyjoin_takes_them`. Of its 24 cases, 15 fail without the fix.

## Latest rows on both sides, and four more shapes

A model that tried to break the fix found that latest rows on both sides were still handed over and then refused. Random joins with the fallback off then varied the windows, filters, kinds, conditions and lookups.
Of 130, 13 were refused after the first change below. Of 400, 22 were refused before the last. Of 250 on Spark 4.3, none was refused after it, and 131 joins were handed over.

| Shape | Why it took two stages | Change |
|---|---|---|
| First rows on both sides, one of them small | The small side became a lookup, whose rows are chosen beforehand. | The plugin passes `--lookup-size=0`. |
| A lookup after that, or one with more bytes than the join or the side with first rows | Joins are ordered by size, so the wrong part was looked up. | Spark does that lookup, and the join under it is handed over. |
| First rows whose key meets an expression, and is not selected | The key and the window had two names for one column. A first guess, that a semi join's condition is turned into an aggregate, was wrong. | The window uses the key's name too. |
| Filtered first rows, with arithmetic in a key or condition | The filter must guard what can overflow. | The join stays in Spark. |
| The same with an integer compared to a decimal | The SQL planner took every cast to a decimal for one that can fail. | It now knows those that have room for every value. |

`planner/OneStage.scala` has the rules. They foresee another planner's choice by the sizes of files, so a rare shape may still be given back. To ask that planner would be exact, but would start a process and read footers for each `EXPLAIN`. That was not built.

The test is `test_latest_rows_on_both_sides_or_a_large_lookup_need_no_second_stage`. Seven of its first nine cases fail without the fixes, and the case with a decimal is one of the 22.
