# B156: a witness answered the roll call before it was doubted

**Found by** a model that tried to break the fixes of [K3](bug-k3-old-disks-forget-a-commit.md) and [K11](bug-k11-a-replaced-coordinator-answers.md).

**How it showed.** It is K3's case, with clients that are already asking when the worker with the old disk returns to the replaced coordinator. They got old tables, and "no job" for a committed one: in 4 runs of 4 if a sync took 20 ms, and in 2 of 7 otherwise.

**Cause.** The leader applies `DoubtWitness` to its own catalog at once. The roll call counts with the quorum's state, which has it only after the sync. An answer in between counted in full.

**Fix.** A session is put no roll call until the quorum has applied every command up to its welcome. That also covers a worker whose enrolment shows that it has moved.
The count now reads the answers before the state, or a doubt and an answer could both have arrived between its two reads.
A second list of doubts in the quorum's memory would have saved the wait. It was not built, since it would need its own rule for when a doubt ends.

**The lead.** By reading, the same false pass could admit a change, clear a newcomer, or invite a coordinator and so overwrite a later log. All of those wait for this one count, so the fix covers them. They were not run.

**Cost.** A worker that has just connected answers one sync later.

**Test.** The case `a_witness_that_lost_its_promise_answers_no_roll_call_before_it_is_doubted`.
