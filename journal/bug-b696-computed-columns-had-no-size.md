# B696: computed columns had no size, so one task took a whole table

An independent review by a model found it. On 400 machines, `sum` of an expression had not ended after six minutes, with 383 workers idle. On 16 it used up the scratch, and a join broadcast its big side.

**Cause.** The estimate counted only stored columns. The scans' reports scaled it by shares, so zero stayed zero.

**Fix,** in three parts, so that no one estimate can do this again.
- The estimate evaluates computed columns, partition values and row ids on its sample, and sizes them as a dictionary or in the bits of their range. A row counts for at least a byte, since `count(*)` is work too.
- If a scan's runs are over four times the planned size, the runs decide. Tasks that have outgrown their estimate are cut, as before.
- Any task of over four times the ordinary size has at most one rival. That held only for a side that must stay whole.

The footer's size of the columns that an expression reads would have needed no reading. But `sha256(id)` is twenty times its operand, and a test of a long text is a bit.

**Tests.** `a_size_estimate_counts_computed_values_and_rows_with_no_column` and `scans_that_ship_far_more_than_was_planned_make_the_tasks_narrower`.

**Cost.** Planning reads the operands of 32,768 rows in each sampled split. Tables that compress over four times better than their runs get more and smaller tasks. Neither was timed.
In the review's local runs, the sum now ends on 16 workers, and the join shuffles 109 MB, where it was 805 to 826 MB, and 107 MB with stored columns.

The scans' correction also mends the first half of B703, in which well-compressed tables failed for scratch. `short_scratch_costs_a_join_of_dense_files_only_passes` shows that. Its hot key in one row group still fails.

The test of [B153](bug-b153-a-merged-file-with-no-statistics.md) had 180 MB of blobs in a tiny file, and needs a merge that copies row groups. Its tasks became so small that the merge decoded them, and could then count the nulls. Its blobs no longer compress, and it asserts the same.
