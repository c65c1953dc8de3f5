# K2: a node that is resumed from a snapshot of its memory helps to forget a commit

**Found by** a model that reviewed [N6](bug-n6-a-standby-and-a-sleeper.md#what-is-still-open). It was then made an assumption, and its expected failure was deleted.

**How it showed.** A worker that has run on vouches for more than one that has restarted. One whose memory had gone back vouched like that, for a log without a commit that it had witnessed.
By reading, coordinators had the same fault: three that are resumed together end each other's doubt, ask no worker, and vote with ids whose entries they have forgotten.

**Cause.** A process took its memory for proof, whatever its clocks said.

## The fix

A resumed machine's wall clock is put right, and its monotonic clock is not. A process whose wall clock has gained 4 s or more on the other now counts as restarted (`model/src/clocks.rs`).

- A worker vouches as from its disk, until a leader has given it a position again.
- A coordinator ends its Raft node, draws a new id, and backs no log from memory. Hosted clusters and joins with no cluster are exempt: they have no witness to ask.

Taking every pause for a snapshot was considered, for hosts that advance both clocks. Then each stall of a machine would be a restart of all its nodes, after which a small cluster needs every worker. It was not built.

**Cost.** A clock that is only corrected by that much, or a machine that wakes from a suspension, costs what a restart does. On a majority of the coordinators that is a new epoch, for which the workers must vouch.
Clocks that leap more often than a bootstrap takes, 2 to 7 s, leave the cluster without a leader until they stop.

**Tests.** The cases `a_worker_whose_clock_has_leapt_vouches_like_one_that_has_restarted` and `coordinators_whose_clocks_have_leapt_need_the_workers_as_after_a_restart` move the clocks of real processes. No machine was really resumed.
The quorum model resumes any workers and coordinators with a step of 4 s, and asks the real `Clocks` whether they notice. It finds a loss if either kind ignores the step.
That a process then drops its trust in its memory is code with I/O, which only those two cases run.

## What is left, and why

The clock may show no such step, or show it only after the node has answered. Take workers A, B and C.

1. At time t, B dies and the coordinators restart. A and C have run on, and vouch. The cluster must go on, since two workers of three are enough.
2. At t, A's memory and the coordinators' disks are saved. A and B confirm a commit, which C misses. Then B dies, the coordinators restart from their copies, and A is resumed with the clocks that it had.

A has the same memory and reads the same clocks in both, and the coordinators have the same disks. C hears nothing for a while in both. So all act alike, and the second history loses the commit.
Believing no worker's memory would refuse the first, and would not close the bug: resume every node from a snapshot of one moment, and the whole cluster is bit for bit what it was at t.

`a_worker_whose_memory_goes_back_does_not_vouch_for_an_old_log` is back, and is expected to fail. The pause that no clock shows, in which nothing is forgotten, is [fixed with K11](bug-k11-a-replaced-coordinator-answers.md).

## Review

A model that reviewed it, by reading, found that the proof holds for a rule that reads only clocks, disks and messages. Some hypervisors tell a guest of a restored snapshot by a generation id. Reading that would narrow the bug and not close it, and was not tried.

It also ran a cost. With only ephemeral workers and one coordinator of three down, a step of 5 s in the clocks stopped the cluster until that coordinator returned (one run).
That stays. Let two coordinators be saved, a commit be confirmed, the third die, the workers vanish, and the two be resumed 5 s behind. They see the same step, and the third has the only copy of the commit.
A higher threshold would only choose which snapshots lose commits. Stable workers end the wait, since they can vouch.
