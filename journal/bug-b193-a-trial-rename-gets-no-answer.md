# B193: a commit waited a minute for a trial rename that got no answer

**Found** by a model that tested the fix of [K4](bug-k4-a-commit-in-a-table-made-again.md) against imitations of the stores.
If Azure's `dfs` endpoint was silent, a commit took 61 s, and a join with `--stall-timeout=15s` exited with 3. No release had it.

**Cause.** The trial waited as long as any request.

**Fix.** Each of its renames gets 5 s, and then the commit is a conditional write. A trial rename that lands late touches only hidden objects.

**Cost.** Each commit on such a network still waits those 5 s, so the stall timeout must be longer.
We did not keep the outcome for later commits, since one slow answer would then take their protection away too.

**Test.** `a_store_whose_rename_gets_no_answer_commits_by_a_conditional_write` in `cli/tests/binary/atomic_renames.rs`.
