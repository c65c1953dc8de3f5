# B194: a bucket that demands conditional writes denied the staged commit

**Found** by a model that tested the fix of [K4](bug-k4-a-commit-in-a-table-made-again.md) against imitations of the stores.
A directory bucket denied writes to `_delta_log/` that had no condition. The join never committed, and still ran after 150 s. No release had it.

**Cause.** The trial wrote its objects with a condition, but the commit was staged with none.

**Fix.** It is staged with the condition. Two other policies would have stopped a writer that could commit before: one that denies the hidden names, and one that denies only the last rename.
Both now lead to a conditional write. It costs nothing.

**Left.** If a store denies the commit itself, a join outlasts `--stall-timeout=15s`. That is older: it took 57 and 119 s before K4's fix.

**Tests.** `a_bucket_that_demands_conditional_writes_takes_a_commit_by_rename` and `a_store_whose_rename_is_unfit_commits_by_a_conditional_write` in `cli/tests/binary/atomic_renames.rs`.
