# B705: a join of 49,000 columns can be failed as stuck

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Twenty rows of 49,000 columns take tens of seconds of CPU in steps that count as no progress. The review saw that fail with a stall timeout of two minutes. On a faster machine it passed with 20 s, so the test has 6 s, at which the job fails while it still waits for its worker.

**The cause.** `leaf_sources` searches all earlier columns for each column, whenever a split is opened.

**The test** is `a_join_of_49_000_columns_is_not_failed_as_stuck` in `cases_limits.py`, which is expected to fail. It takes too long for every run, so it is ignored.
