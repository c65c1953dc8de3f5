# B734: a join that advanced failed at the fourth cut of its leader

**Found by** a tester, a model, with partial cuts.

**How it showed.** Whoever led was cut off from all workers. The lead moved three times. The fourth leader stayed, and the join failed as stuck.

**Cause.** A job could cause three handovers in its whole life, and one job that had spent them forbade those of all others.

**Fix.** Each job has its own budget, which does not apply while it has got further under the present leader (`leader/handover.rs`). The count in the log is as it was.

**Test.** The case `a_join_that_advances_gets_another_leader_after_each_of_four_cuts`.

**What is left.** A job that has had three handovers gets no other from a leader under which it has gained nothing.

**Cost.** None in speed or format.
