# B963: a dbt model's new column erases a rival's rows

**Found by** a model that tested the release binary.

**How it shows.** An incremental model gains a column while another client inserts a row. Both exit with 0, and the row is gone. The test pauses the command that replaces the table as it starts, and inserts then.

**Cause.** `change_copy` compares the version of the table, and only then starts that command. It is bound to the version at its own planning, so a commit in between counts as seen, though the copy lacks it.

**Fix.** The adapter hands the command the version from which it made the copy, by the hidden flag `--replaces-version`. The command fails unless its plan is bound to that version, and the job
fails if that is no longer the table's when it commits. The adapter's own look is gone. It costs nothing.

**Test.** `test_a_new_column_does_not_erase_a_row_that_comes_at_the_last_moment` in `python/dbt_tests/test_faults.py`.
