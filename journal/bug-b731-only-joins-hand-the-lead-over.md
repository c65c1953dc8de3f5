# B731: a leader that was cut off from two holders failed an append

**Found by** a tester, a model, with partial cuts.

**How it showed.** Two holders reached both followers and not the leader. A join had the lead handed over and committed. An append or an attach failed after its stall timeout.

**Cause.** The leader looked only at the timers of joins when it decided to hand over.

**Fix.** It looks at the timer of every job's present stage (`leader/handover.rs`).

**Test.** The case `an_append_gets_another_leader_if_its_own_is_cut_off_from_the_tables_holders`.

**Cost.** Any job that stands still can now move the lead, up to three times, while some worker reaches only a follower.
