# K3's fourth case: an earlier cluster overruled a coordinator

## The problem

Two coordinators of three and every worker restart on an earlier cluster's disks. The third has the true log, and answers. [The earlier tables were served](review-of-the-last-known-losses.md#the-arguments).
The true log was renamed to `quorum.redb.set-aside`, which only that node's own log mentioned, and which the next damaged or foreign store would overwrite.

It was called a trade, since two tests demand that one stray disk on a coordinator stops nothing. But both of their stray logs name *other coordinators*, and such a log was never a candidate.
The rule that let the majority of the disks win served only a stray log with the very same coordinators, which is just the case that cannot be told from the loss.

## Options

| Option | Verdict |
|---|---|
| Go on, and keep and report the log | Deletes nothing, but serves wrong tables while the disagreement is in sight. |
| Wait only if the two logs have most workers in common | The true cluster may have had other workers, which are down. |
| Wait whenever the other log has these coordinators and a witness | Chosen, with the first for whatever must go on. It deletes one arm of the rule. |

The majority must still go on while the true coordinator is away, since then nothing speaks for its cluster. It also does beside a log that names other coordinators, or has no witness.
Such a log is now kept as `quorum.redb.of-cluster-ID-N`, which nothing overwrites. `status` names the file until it is removed, and says how to go back to it. The true cluster's workers are refused, and keep their files.

## Cost

The disk of an earlier cluster with the same three addresses, put into one coordinator while all are down, stops the restart. To stop that one coordinator is enough: the other two go on, and it joins them when it starts again.
One line of `a_cluster_that_was_formed_by_mistake_does_not_oust_the_one_whose_disks_return` was this very case, and expected the majority to win. It now expects the wait.

## Tests

The model's `foreign_disks_never_win_against_a_coordinator_that_answers`. On real processes, `one_coordinator_is_not_overruled_by_an_earlier_clusters_disks_on_every_other_node` has the wait, the late return, the warning and the way back.
`one_coordinator_with_a_foreign_disk_does_not_stop_the_other_two` passes unchanged.
