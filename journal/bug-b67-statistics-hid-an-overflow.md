# B67: a filter with a narrowing cast lost rows

**Found by** a model that tested the Spark plugin, in plain use.

**How it showed.** `try_cast(ref AS int) IS NULL` gave no rows where Spark gave 100. So did `cast(ref AS int) < 0` with ANSI mode off. With it on, Spark raised an error and the plugin gave no rows.

**Cause.** Every cast between integers became lazyjoin's strict `CAST`, on the argument that an overflow fails the join and Spark then runs it. But lazyjoin applies statistics through a `CAST`.
The file had no null and no negative number, so it was skipped, and nothing failed.

**The same mistake elsewhere.** Integer arithmetic ends in the same cast, and `try_add(most, 1) IS NULL` lost its rows where the column had one value. Two other translations rely on a failure. By reading, the parts of a date fail inside a function,
through which no statistics are applied, and text that is not UTF-8 is skipped by the order of its bytes, which is Spark's too.

**Options.** Leaving these to Spark would give up every filter and key with integer arithmetic. Changing the engine would cost its own users: it promises only that a filter cannot fail on rows that it skips. Neither was built.

**Fix.** The `try_` forms become `TRY_CAST`, which means the same, so they now complete in lazyjoin. The others become `coalesce(CAST(...))`, which statistics cannot decide.

**Cost.** A narrowing cast no longer skips row groups.

**Test.** `test_statistics_hide_no_overflow`, as a plain join and as a statement. Nine of its twelve cases fail without the fix.
