# B664: an `INSERT` into `t@tz=UTC` made a second table, which hid the first

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** An `INSERT` into `t@tz=UTC`, `t@v0` or `t@main` exited with 0. Its row was in a new table of that whole name, which every later reader of the name saw in place of `t`.

**Cause.** The planner took the suffix off, and the writer did not. An `INSERT` was a plain append, which creates a missing table.

**Fix.** The job is [bound](binding-a-statement-to-its-table.md) to the table that was read, and never creates one. `@tz=` and `@main` reach the table. Any other state, a list of files or a plain folder is refused. A plain `--into t@v0` had the same mistake, and is refused if readers take that name for another table.

**Test.** `bindings::a_name_with_a_suffix_reaches_its_table_or_is_refused_and_never_hides_it` and `an_insert_never_makes_a_dropped_table_again`.

**Cost.** A few requests for a destination with `@` in its name. A table whose own name ends with `@main` or `@tz=…` needs a slash after it in a statement.
