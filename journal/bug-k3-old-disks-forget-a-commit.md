# K3 and W13: old disks forget a commit

**Found by** the quorum model, and by a model that reviewed [the promises](a-coordinator-that-runs-twice.md#the-commit-that-the-standby-lacks). One of its four forms is fixed. The others are proved below to look like harmless restarts.

## Fixed: a witness loses its promise beside a standby

**How it showed.** Of three workers, A and B promise a standby, and confirm a load there. A returns on a disk from before its promise, and joins C at the original, which has run on. The original confirms a load too, and lists its tables without the standby's.

**Cause.** The n - w + 1 that promise and the w that confirm may share one worker, and a restarted worker counted in full.

| One more witness for | Outcome |
|---|---|
| every restart of the coordinators | Not built. A cluster of up to five workers would need all of them, though a machine often takes a coordinator and a worker down together. A set of two has no further member, and would stay open to the loss. |
| every commit that a restarted worker records | Not built. Healthy coordinators would wait too, though they leave no room for a standby. |
| the [roll call](bug-k11-a-replaced-coordinator-answers.md) alone | Wrong. A and C would first shrink the set to themselves. |
| whatever a restarted worker records for a lone coordinator or a bare majority | Chosen. |

Such a leader logs `DoubtWitness` before it welcomes the worker, which then counts as [moved](bug-n6-a-standby-and-a-sleeper.md#the-fix): a commit, a change of the set and a roll call that count it take w + 1, until one such change has ended.
With one promise lost, only w workers are free, so none of them succeeds.

That left a race. A promises and forgets, its move is confirmed with B and C, and it confirms a commit with C. Only then does B promise, and the standby still holds A's word.
So the bootstrapper collects promises twice, the second time for the next number. If A forgets before its second promise, that promise is intact or is not counted. If it forgets later, the first round was complete, and the count above applies.

**Cost.** Under a lone coordinator or a bare majority, a worker's restart costs what its reboot did: if exactly two fifths of the set are left with it, they wait for one more. That happens when two or more of a set of two or three die together, and one of them stays away.
A restart there takes three more entries in the log. A bootstrap takes one more hello from each worker. The log has a new command.

**Tests.** The case `a_witness_that_lost_its_promise_does_not_revive_a_replaced_coordinator` is broken with the roll call alone. The model's `a_witness_may_lose_its_promise_if_it_then_counts_as_moved` finds the loss if the worker counts in full.
`a_standby_does_not_go_on_with_promises_that_it_has_heard_only_once` shows that a real coordinator asks twice.

**The second round turned out to be a second defence.** The model's `witnesses/rounds.rs` tries every order of promises, one lost promise, changes of the set and a commit, with the real `Round`.
It was expected to find the race above with one round, and did not. To confirm A's move, B must witness a position that the standby's log lacks. So B objects when it promises, which the argument had overlooked.

| Three workers | Both go on |
|---|---|
| the rule as it is | no, in 136,256 states |
| one round | no, in 105,107 states |
| a move is confirmed without leaving a position | no, in 16,577 states |
| both of those | yes |
| no `DoubtWitness` | yes |

The round stays, since it costs only one hello, and the search covers only small clusters with one lost disk.

## The three that are left

They are the three exceptions of [the guarantees](../docs/reference/guarantees.md#nodes-that-return-with-old-or-empty-disks).

**Lemma.** Let a rule go on by itself when everything stops at time t and the nodes R return. Then it forgets a commit if those of R that knew of it are on old disks.
History 1 is that restart. In history 2, every disk is copied at t, the cluster confirms a commit, everything stops, and R returns, each on its copy. Every running process starts from the same bytes and receives the same messages in both.
The clocks agree too, if the outage of history 1 lasts as long. So the rule goes on in both.

| Exception | R | What a rule must refuse in order to close it | Expected failure in `quorum/tests/cluster/forgetting.rs` |
|---|---|---|---|
| 2. Every witness of the commit has lost it | every node | any restart of a whole cluster | `a_cluster_whose_every_disk_is_old_does_not_go_on` |
| 3. The log has no stable worker (W13) | every coordinator, and any new workers | any restart of the coordinators of such a cluster | `an_old_log_without_witnesses_is_not_served` |
| 1. Two witnesses are on old disks | all but one witness of the commit | a restart of six workers with one away | `two_witnesses_on_old_disks_do_not_vouch_for_an_old_log` |

In the first two rows, waiting need save nothing, since there may be no disk left that has the commit. Ephemeral workers cannot stand in for W13: all of them may vanish, so R need have none. One that still runs already objects.

**One more voucher only moves exception 1.** Writers and vouchers that share k workers are defeated by k old disks, by the lemma, and k is at most w. Today k is 2. Up to five workers, w is 2 at most, and every worker is already heard.
With k = 3, clusters of six and seven would need every worker too, and larger ones would lose the commit with three old disks. A restore from one night's backups makes all of its disks old at once, so no k short of w helps against the likely cause.
At k = w, one dead worker of 400 stops every restart. This was counted, and not built.

## Review

A model that reviewed it, by reading, found that the lemma holds, and that exception 1 is a trade. It ran a race in which the fixed form still gave old answers, which is [B156](bug-b156-the-roll-call-outruns-a-doubt.md).

It also showed that the cost had been understated. Under a lone coordinator, two of three workers died and one returned. The two live workers then took no load (2 runs of 2), which the earlier build did.
That stays, since it is the bug's own history as the original sees it: A and B fall silent together, and A returns with the disk that it had then. Taking the load there confirms a commit beside the standby's.
Starting B, `retire --force` for B, or three coordinators avoid the wait.
