# B800 (open): a new `dbt run` repeats the append of a failed run

**Found by** the model that fixed B683, as the limit of that fix. An append with no filter on `this` commits, and its hook fails. `dbt run` rebuilds its input, and appends the rows again. `dbt retry` does not.

**Cause.** A new run counts as a repeat only if its inputs have the same versions. Otherwise it may be the next night.

**Considered, and not built.** To skip the write if the table already has every new row, and their number is that of the unfinished write. A night whose rows equal an older night's would then be lost with exit code 0.
An exact answer needs a way to read or undo one commit's rows.

**Test.** In `python/dbt_tests/test_known_issues.py`, expected to fail.
