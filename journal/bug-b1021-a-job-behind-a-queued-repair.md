# B1021: a job that waits for a queued repair fails as stuck

**Found by** a model that tested a development build. It is the rest of [B491](bug-b491-copies-behind-repairs.md).

**How it showed.** The only worker of a rack is replaced, so the new one gets 21 repairs at once, of which it takes 16. A refresh with nothing to join exits with 1 after its stall timeout of 10 s: its file "has no two confirmed copies".
The repairs advance all the time, and end after 36 s. An insert waits for them and commits. The refresh failed before the fix of B491 too.

**Cause,** from reading. The job [leaves the copy to the repair](copies-under-their-present-names.md), and so has no attempt of its own. `Recopying::hear` takes a wait in a worker's queue for progress only if the attempt is the job's.

**Fix.** A copy that is left to a repair counts as queued at any worker that has its version in its queue and is receiving. The cost: such a job waits for as long as those repairs advance.

**Test.** `an_unchanged_refresh_waits_for_a_repair_that_is_queued_behind_others`.
