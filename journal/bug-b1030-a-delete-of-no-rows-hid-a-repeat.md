# B1030: a pre-hook that deleted no row made a rerun append again

**Found by** a model that tried to break the fix of [B981](bug-b981-a-pre-hook-erased-the-night.md). A model deletes old days in a pre-hook, and marks its rows in a post-hook. After a later hook had failed, the same `dbt run` doubled the night.

**Cause.** The rerun's `DELETE` counted as a change, so the run looked for the night's rows in the table, and missed them since they were marked.

**Fix.** A job that changed no row does not count. It costs one question for each job that has committed to the table since the attempt.

**What remains.** If the rerun's pre-hook does delete other rows, and a post-hook has changed the night's, they are still added again. `dbt retry` runs no pre-hook, and is safe.

**Test.** `test_a_pre_hook_that_deletes_no_row_does_not_hide_a_repeat` in `python/dbt_tests/test_faults.py`.
