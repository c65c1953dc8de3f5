# B209: refreshes on scarce scratch failed as stuck

**Found by** the simulator, with seed 80000984. It has not been shown on real processes.

**How it showed.** Refreshes that shared scarce scratch behind slow links ended with "no progress". The seed had come to pass by chance, and failed again with another timing.

**Cause.** Not the scratch. Both holders of two splits had slow links. Whichever was sending was judged slow, and the idle one sound, so the list of sources changed about once a second for two minutes. Each change broke off the task's pull, which needed longer than that.

**Fix.** A source that delivers is dropped from a split's list at most four times in a pass (`scheduler/senders/sources.rs`). After that it only moves to the end of the list.

**Test.** `a_split_whose_two_holders_are_both_slow_is_pulled_to_its_end`, in `simulator/tests/seeds.rs`, with 16 timings.

**Cost.** From a link's fifth slow spell in one pass, the pulls that are open on it are waited for.
