# B74: a join to the latest rows was handed over, and then refused

**Found by** a model that tested the Spark plugin.

**How it showed.** A left join to `r = 1 AND NOT deleted`, to `r = 2`, or with a further condition, was refused with "a job of several stages cannot keep its cuts". Spark then ran it, unless `fallback` was off.

**Cause.** A filter on a side's first rows must come before the join if that side is padded, or is the right of a semi or anti join. That takes two stages, and only a job of one stage can make a lost segment again.
A further condition leads there because Spark derives an `IS NOT NULL` from it.

**The same mistake elsewhere.** Even a plain `r = 1` was refused if the key was a string. The key was declared as bytes and the window's column as text, so lazyjoin took them for two columns.

**Options.** Running such a join without keeping its cuts would fail the query when a segment is lost, which Spark alone survives. It was not built.

**Fix.** Such a join stays in Spark, and `EXPLAIN` says why. A write by the workers keeps no cuts, and is still handed over. The window now names its columns as the keys do. The cost is nil, since Spark ran these joins in the end before.

**Test.** `test_latest_rows_are_handed_over_only_if_lazyjoin_takes_them`. Of its 24 cases, 15 fail without the fix.

A model that tried to break the fix found that latest rows on both sides of a join are still handed over and then refused. That is open, and has no test. With the default fallback, Spark then runs the join.
