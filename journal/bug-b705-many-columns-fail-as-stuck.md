# B705: a join of 49,000 columns can be failed as stuck

**Found by** an independent review by a model.

**How it shows.** Twenty rows of 49,000 columns take tens of seconds of CPU in steps that count as no progress. The review saw that fail with a stall timeout of two minutes. On a faster machine it passed with 20 s, so the test has 6 s, at which the job fails while it still waits for its worker.

**The cause.** `leaf_sources` searches all earlier columns for each column, whenever a split is opened.

**Fix.** `scan/decoded.rs` finds an earlier use of a leaf by a map. Locally, on a busy machine with a debug build, the join's CPU went from 60 s to 32 s, and no function of lazyjoin's has 2% of what is left. That is still 0.6 ms for each column, mostly in allocation.

**Test.** `a_join_of_49_000_columns_is_not_failed_as_stuck`, which is too long for every run.

**Cost.** None.
