# B678: a view that became incremental kept its old rows

**Found by** an independent review by a model. The old rows stayed in grams, and the new ones were in kilograms. dbt builds such a model anew.

**Cause.** A view is stored as a table, and nothing recorded what it was.

**Fix.** The table `dbt-views` lists the versions that were written as views. A model whose table has such a version is given to dbt as a view. Any later write makes another version, so no entry can outlive its truth and have a table rebuilt.

| Option | Verdict |
|---|---|
| A mark in the job's id | Only the last 1,000 jobs are listed, and a table does not name its job. |
| A marking table for each view | It doubles the list of tables, and a stale one would have a table's history replaced. |
| A property of the table | It would also close the gap below, but changes a stored format. |

**Not covered.** A view that an earlier release wrote, or whose run died between its commit and its entry, counts as a table until it is next run as a view.

**Cost.** One small job for each view, and a compaction after every 32.

**Test.** `test_only_a_view_is_built_anew_when_it_becomes_incremental`.
