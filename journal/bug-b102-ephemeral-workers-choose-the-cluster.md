# B102: ephemeral workers chose which cluster was recovered

**Found by** two models, one that tested the core and one that tested the operator's tools.

**How it showed.** After an `init` by mistake, four ephemeral workers joined the new cluster, and three stable ones refused it. The manual's cure then recovered the mistaken, empty cluster.

**Cause.** With empty disks, `most_common_cluster` took the cluster of most workers, of either kind.

**Fix.** It counts stable workers first. Ephemeral ones only break a tie, so a cluster that has no others can still be recovered.

**Left as it is.** `clusters_of_workers` counts ephemeral workers too, but as a set and not as votes. Leaving them out there would let one stray stable worker disown a cluster that has only ephemeral ones.

**Cost.** None. **Test.** `ephemeral_workers_do_not_outvote_a_stable_one`.
