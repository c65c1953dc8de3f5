# B693: a join never ended if one side gave no column

An independent review by a model found it. `join scans rules --on 'lower(depot)' --select scan` ran at full CPU, past its stall timeout. One task failed with "the result would have about N rows" 23,626 times in 40 s.

**Cause.** A cover's yield is the product of its two sides' bytes. A side with no stored column had [none](bug-b696-computed-columns-had-no-size.md), so the failed cover still cost nothing, and was assigned again as it was. Only an estimate stood between a failure and its repeat.

**Fix.** The scheduler keeps the covers that have failed for their size, for too many rows or for scratch. Every offer is halved until it lacks some cells of each, whatever the sizes say (`Sizes::smaller`).
A cover that cannot be halved has no limit on its rows. If it lacks scratch, the job fails at its stall timeout. And no split has a size of zero.

**Tests.** `a_task_that_has_failed_for_its_size_is_cut_smaller_whatever_the_sizes` has the rule with all sizes at zero, and `a_join_of_many_pairs_ends_though_one_side_gives_no_column` the real joins.

**Cost.** If scratch was full only for a moment, those cells are joined in two tasks. The review's case now takes 1 s, in a development build on a busy machine.
