# B209: refreshes on scarce scratch fail as stuck

**Found by** the simulator, with seed 80000984. Refreshes that share scarce scratch behind a slow link end with "no progress". It has not been shown on real processes.

**Open.** The cause is not established, and no fix was tried. The suite has no test. Commit 87735b1d has a draft of one.

The seed now passes. Many changes have shifted its draws, so that shows no fix.
