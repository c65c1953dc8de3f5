# B209: refreshes on scarce scratch fail as stuck

**Found by** the simulator, with seed 80000984. Refreshes that share scarce scratch behind a slow link end with "no progress". It has not been shown on real processes.

**Open.** The cause is not established, and no fix was tried. `refreshes_that_share_scarce_scratch_behind_a_slow_link_commit` in the simulator's `seeds.rs` is expected to fail.
