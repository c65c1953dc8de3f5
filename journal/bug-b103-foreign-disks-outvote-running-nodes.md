# B103: foreign disks outvoted nodes that had never stopped

**Found by** a model that tested the core.

**How it showed.** Two of three coordinators returned with the disks of an earlier cluster at the same addresses. With one such worker of five, no quorum formed. With two of three, the remaining coordinator set its live log aside, and the earlier cluster's tables were served.

**Cause.** Once the workers named two clusters, `Evidence::cluster` went by the majority of the disks, and `is_disowned` by the majority of the witnesses. A running process counted no more than a disk.

**A fix that was undone.** If a coordinator and a stable worker of just one cluster had run on, that cluster was taken as meant. Both cases above then held, and the model check passed.
But a model that tried to break it made a cluster by a mistaken `init`, with one new worker. That cluster then ousted two current disks and all three of their witnesses, and `tables` was empty with exit code 0, in 3 of 3 runs.
A mistaken `init` is likelier than foreign disks on several machines, so the rule was taken out again.

**An idea that was not built.** In B103, some witness of the foreign log names the running cluster. But so does one after a mistaken `init`, once an operator has emptied a worker that refused it.

**The fix** asks the opposite (`Evidence::has_taken_over`). The running cluster is meant if a coordinator and a witness of it never stopped, and its own log has the other's witnesses as its workers: most of them, and all that still name the other cluster.
A worker joins only with an empty disk or one of that cluster. So those machines were the running cluster's, and the foreign disks came to them later. After a mistaken `init`, the workers that kept their disks have refused it, and are not in its log.
The foreign disks then count as empty ones, as the guarantees say.

**Cost.** To go back to an earlier cluster on the same machines, stop every coordinator of the later one first.

**What is left.** The majority of the disks still decides if no coordinator ran on. A cluster that all calling workers name is still preferred.

- With no coordinator left of it, history 1 has the cluster X on every machine, and then Y's disks on all but one worker. In history 2, that worker was cut off while an operator replaced X with Y on purpose, and Y restarts. The disks and that worker's memory are the same, and Y must go on in the second.
- If all have restarted, exchange the names: a disk of the earlier cluster on one machine of three must not stop the other two, and only a clock says which cluster is the earlier.

**Tests.** The case `foreign_disks_on_two_machines_of_three_do_not_replace_the_cluster_that_ran_on`, and `foreign_disks_do_not_outvote_a_coordinator_and_a_worker_that_have_run_on`, which was expected to fail.
`a_cluster_that_was_formed_by_mistake_does_not_oust_the_one_whose_disks_return` guards against the first fix's fault.
The quorum model's `foreign_disks.rs` tries both histories with three coordinators and up to four workers, each in every condition. It finds the bug if only disks count, or if the roster does not, and it finds the first fix's fault.
The older search had passed that fix because its foreign cluster had no running node.

## Review

A model that reviewed it, by reading, found that the arguments for both remaining cases hold. It called a third case fixable, and it was.
The rule first looked only at the running cluster's witnesses, and a worker that is down for a change of disks stops being one within seconds. A report now has the log's stable workers too, among which it stays.
That adds one address for each worker to the status of a coordinator that is in no epoch. `foreign_disks_do_not_outvote_a_cluster_that_has_let_their_workers_go_as_witnesses` tests the rule. On real processes, with three of five workers stopped 6 s apart, the earlier cluster was served before the fix, and the running one after it, in one run each.

## The majority no longer decides

A model that triaged the known issues ran the case in which all nodes restart, and was served the foreign table with exit code 0. Both arguments above assume that the restart must go on. But the logs of both clusters are in sight, so it can stop and say so.

The arm that counted disks is deleted. With logs of several clusters, one is taken only if every worker that answers names it, or if it has run on as above. Otherwise the error names each coordinator's cluster, and the operator moves the wrong disks aside.

By reading, that alone leaves a race: the one worker with the right disk is slow to start, and the others all name the foreign cluster. So the coordinators also wait for any silent worker that is a witness in the logs of two clusters.

**Cost.** A stray disk on one coordinator blocks a restart of the majority if a worker has a stray disk too, if a witness of both clusters is down, or if there is no worker. After a mistaken `init` that has gained a worker, the true disks no longer win by themselves.

**What no rule can see.** If the coordinators with the right disks are away, or every worker has a foreign disk, the rest is just the other cluster restarting. To wait whenever one worker names another cluster and one coordinator is down would end the promise that a foreign disk counts as an empty one. That was first made an assumption in the guarantees, and [B283](bug-b280-what-the-rule-for-recovery-missed.md) now waits there.

**Tests.** `foreign_disks_never_outvote_a_coordinator_and_a_witness_that_have_restarted` in the quorum model, and `another_clusters_disks_on_most_machines_stop_a_restart_until_they_are_moved_aside`.

## One worker's objection is enough

[B283](bug-b280-what-the-rule-for-recovery-missed.md#b283-the-right-coordinator-was-late) left two cases. In the first, every coordinator answers with a foreign or an empty disk, most witnesses have foreign disks, and one worker names the true cluster. The foreign tables were served.

That was called a trade, since one stray disk among 400 would block every restart. But the other side of it is a wrong answer, and the disagreement is in sight. So coordinators that have all restarted now wait while any stable worker names another cluster.

| Narrower rule | Why not |
|---|---|
| Only a worker that the log knows may object | [B280](bug-b280-what-the-rule-for-recovery-missed.md) had a true worker that the earlier cluster never had. |
| Only a worker that has run on may object | A power cut restarts it too. |
| The younger cluster wins | A mistaken `init` makes the younger one, and only clocks give the order. |

A log that is unfit anyway is still reported as that, so `recover` can replace it and ask about the worker.

**Cost.** A worker with a stray disk holds up a restart of all coordinators until an operator empties or stops it. It never holds up a cluster in which one coordinator has run on. Such a worker is refused and logs that from its start, and it needs the cluster's own keys to be heard at all.

**Tests.** The model's `foreign_disks_never_win_against_a_worker_that_answers` replaces the search that needed an absent coordinator, and covers all that one did. `another_clusters_disks_on_every_coordinator_stop_a_restart_while_a_worker_objects` has real processes.

### The second case is K3

No node with a disk of the true cluster X answers, and most coordinators and witnesses have disks of the earlier cluster Y. Take two histories.

1. Y stops. X is founded on those machines, perhaps with more, and commits. X stops, and Y's disks return. Every machine that still has a disk of X is down.
2. Y stops, and restarts. X never was, and the same machines are down or do not exist.

Every disk and message is the same in both, so whatever restarts in the second does in the first. To wait for every worker of Y would not help, since X's survivors can be machines that Y never had. And X's worker that calls later cannot stop the running Y, or any stray worker could stop any cluster.

This is [K3](bug-k3-old-disks-forget-a-commit.md)'s first form word for word: coordinators and witnesses return together to an earlier state of their disks, and no node that answers knows better. It is now listed there. A model that [reviewed it](review-of-the-last-known-losses.md#the-arguments) agreed, and found two more cases, in which a true coordinator answers.
