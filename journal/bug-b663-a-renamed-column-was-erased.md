# B663: a column that was renamed while a statement was planned lost its values

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** Spark renamed `price` and added a new `price` while a `MERGE` was planned. The `MERGE` exited with 0, and all rows of its file had their old prices in the new column. In Iceberg, the values of a dropped column came back.

**Cause.** Rows were read by the columns of the planner's version, and written by name into those of the writer's. Between the two, only changes of files counted.

**Fix.** The [binding](binding-a-statement-to-its-table.md) has what each name stood for, at every depth. `FROM t --into t --replace`, and an `INSERT` into columns that swap names, had the same mistake and get the same check.

**Test.** `bindings.rs` has a rival change the columns before each request in turn: `a_renamed_column_of_a_delta_table_keeps_its_values`, and the tests around it.

**Cost.** Such a job exits with 1. A replacement from an attached copy of its table needs a new attach once a column has been renamed or dropped.
