# B981: a rerun's pre-hook erased the night, and no run could write it again

**Found by** a model that tried to break the fix of [B800](bug-b800-a-new-dbt-run-repeats-an-append.md). A model clears its day in a pre-hook. After a failed post-hook, the rerun deleted the committed rows, and then stopped, as did each later one.

**Cause.** The run knew the rows for a repeat, and took its own `DELETE` for a rival's change.

**Fix.** If a job of the model itself has changed the table since, the run looks whether the table still has the earlier rows, and writes them unless it does. That costs a pass over the table, only then.

**Test.** `test_a_night_is_there_once_whatever_its_pre_hook_clears` in `python/dbt_tests/test_faults.py`.
