# B675: a column whose name changed case lost its history

**Found by** an independent review by a model. `as Depot` became `as depot`, and `sync_all_columns` made all old depots null. Snapshots gained an empty column each night.

**Cause.** dbt's macros compare names with their case, and the SQL does not. A warehouse refuses the second column, whereas the adapter's rewrite took it.

**Fix.** One pure function, `fitting.fit`, compares columns for incremental models and snapshots. It ignores case, and keeps the table's spelling. The macro that adds a column refuses one that exists.

**Cost.** A new spelling needs `--full-refresh`.

**Tests.** `test_a_name_in_another_case_is_the_same_column`, and the snapshot's deletion in `test_nights.py`.
