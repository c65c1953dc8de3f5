# B800: a new `dbt run` repeated the append of a failed run

**Found by** the model that fixed B683, as the limit of that fix. An append with no filter on `this` commits, and its hook fails. `dbt run` rebuilds its input, and appends the rows again. `dbt retry` does not.

**Cause.** A new run counts as a repeat only if its inputs have the same versions. Otherwise it may be the next night.

**Fix.** A model that adds rows and does not read its own table first stores them in a table, as dbt does in a warehouse. A later run stores its own, and one query
counts each distinct row in both. If all counts agree, it runs only the remaining hooks. [The design](taking-over-a-dbt-run.md) has the whole rule.

**Cost.** Such a model writes its rows twice, and they take room until the run ends. A night whose rows are exactly those of an unfinished night before it is taken for its repeat. Rows that differ in anything, such as a column
of `now()`, are a new night, so there only `dbt retry` is safe.

**Rejected.** To append only the rows that the unfinished write lacks would lose those that two nights have in common. To skip the write if the table already has every new row, and their number is that of the unfinished write. A night whose rows equal an older night's would then be lost with exit code 0.

**Tests.** `test_a_new_run_knows_the_rows_of_an_unfinished_one` and the next in `python/dbt_tests/test_faults.py`.
