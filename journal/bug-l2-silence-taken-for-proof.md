# L2: a founding ignored a running leader, and took silence for proof

## How it showed

Two machines of three went back to snapshots while the third, with the leader, ran on. The two formed a quorum without the last commit. And a lone
coordinator whose old disk took 8 s to open led at once, although its workers were calling with later marks.

## What caused it

Only the coordinators outside any era were judged. A worker on an old disk vouched like any other. Six seconds since the start of the process counted as proof that no worker objected.

## The fix

A coordinator that is still in an era reports what it has applied, and stops any founding on an older log. Workers that have restarted need one more
voucher than workers that have not. No wait stands in for a witness any more: see [Coordinators that return](returning-coordinators.md). The wait that remains as a further guard
counts only time in which the coordinator was able to hear workers.

## The tests

`old_coordinators_and_old_workers_do_not_outvote_a_leader_that_still_runs` and `all_coordinators_restart_while_the_workers_are_down_and_wait_for_them_or_an_operator` in
`quorum/tests/cluster/returning.rs`; `a_backup_that_starts_before_the_workers_does_not_delete_a_job_that_committed_since`, which used to expect the backup to be served;
the model's flaws `IgnoreRunningCoordinators`, `DiskVouchesLikeMemory` and `TrustTheDisksAfterAWait`; and the chaos fault `OldBesideLeader`.

## What it cost

Coordinators that all restart no longer lead while the workers are down. [L1](bug-l1-empty-disks-vote.md#what-it-cost) has the figures. A coordinator's status has a new field.

## The attempt to break it

An independent review lost a commit. On a loaded machine, `old_coordinators_and_old_workers_do_not_outvote_a_leader_that_still_runs` failed. A leader that leaves its era reads its disk again, and gives
no status meanwhile. In that gap the two old coordinators forgot its objection, and founded an era without it. The test also failed when the gap was stretched to 400 ms.

Now a process says what it has applied even while it has no node or no usable disk, and those that wait remember what it said until it says otherwise. With that, the test passes with the stretched gap.
The new test is `a_coordinator_that_has_shown_a_later_state_is_not_outvoted_once_it_falls_silent`. It costs one more request in the coordinators' protocol, and a wait for that coordinator if it then dies.

A later review saw that test lose its commit in 6 runs of 120. A coordinator that restarts has applied nothing, and says so while it still reads its disk. The two old ones then forgot its objection,
and founded an era a moment before it could offer its log. The same happened every time if it restarted and died again. They now forget what it had applied only once it reports a log that lacks it.
`a_coordinator_that_has_shown_a_later_state_is_not_outvoted_once_it_has_restarted` fails without that, and both tests passed 240 runs of 240 with it.
The cost is that a majority on old disks also waits for a coordinator that has restarted and cannot read its disk, as it does for one that is dead.
A further review read that fix, and found that it only keeps an objection for longer. It also accepted the harness's second call of `init` after a measured stall. The quorum's cluster tests then passed 40 runs of 40.
A last review ran it on real processes, with three and with five coordinators, in eight runs. With every other node on an old disk, the commit survived a leader that stayed dead or restarted eight times.
It was forgotten once that leader's own log had been destroyed too, which is outside the promise, since no disk had it. With the workers' disks intact, `recover` brought it back after that log was damaged, emptied or put back.

The changed test of a backup is stricter than the old one,
and the old one's check of a late worker lives on in `a_backup_from_before_the_first_worker_is_exposed_by_a_worker_that_arrives_late`.
It failed once by chance, when its `cancel` exited with 3 because a retry was on its way as the time ran out. A client now hears such attempts out, for up to 2 s.
