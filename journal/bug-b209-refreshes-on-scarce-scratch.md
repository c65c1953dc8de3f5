# B209: refreshes on scarce scratch fail as stuck

**Found by** the simulator, with seed 80000984, and again with 85000268. Refreshes that share scarce scratch end with "no progress". It has not been shown on real processes.

**Cause.** A group's task is sized by its own rows, and counts on a slice of the small table. A task that gets no slice must receive the small table's rows of all its partitions.
`Sizes::fit` was written for one hot partition, and cut only along splits. In seed 85000268 a task of 90 partitions was cut down to one split of each side, still did not fit, and failed on one worker after another until the stall timeout.

**Fix.** `fit` halves the partitions first, which repeats nothing. Both seeds are in `a_task_of_a_group_is_cut_until_it_fits_in_scarce_scratch`.
