# B195: one throttled trial rename made a commit a conditional write

**Found** by a model that tested the fix of [K4](bug-k4-a-commit-in-a-table-made-again.md) against imitations of the stores.
After one 503, the commit landed in a table that had been made again, and the join exited with 3.

**Cause.** The trial took every unexpected answer to mean that the store has no rename.

**Fix.** A trial rename is sent up to five times, over 1.5 s, while it meets throttling, a server's error or a broken connection.

**Not chosen.** To fail the commit until the store gives a verdict would stop every join behind a gateway that always answers a rename with such an error.
So if all five tries fail, or 5 s pass, the commit is still a conditional write, with K4's fault.

**Cost.** 1.5 s for each commit where renames always fail in that way.

**Test.** `a_throttled_rename_is_not_taken_for_an_unfit_one` in `cli/tests/binary/atomic_renames.rs`.
