# B98: a job that was reported as failed committed later

**Found by** a model that tested the core.

**How it showed.** A join exited with 1 while the workers and one coordinator were down. Then the leader died, and the other coordinator came back with an empty disk.
The job resumed from the lagging log, with no client, and committed. The advised rerun left 600,000 rows for 300,000.

**Cause.** A failure is reported without witnesses when they are out of reach. The workers then truthfully vouch for a log that lacks it.

**Options.** Only the last was built. The others were worked through on paper.

| Option | Why not |
|---|---|
| Exit with 3 for a failure without witnesses | A job must fail explicitly when its workers are gone. |
| Fail every running job in a new epoch | A join must complete across restarts. |
| Make every such job wait for its client | A job whose client has died would no longer survive a plain restart or an upgrade. |
| Doubt jobs only if some disk is empty | A backup of any age does the same harm as an empty disk. |
| Doubt each job that no majority shows as running, and make only those wait for their clients | Kept. |

**Fix.** Each pending coordinator reports the jobs that are running in its log. The failure was on a majority of the disks, so any later majority has a member that logged it. If that process ran on, the
best log has the failure. Otherwise its disk does not show the job as running, whether it is current, empty, foreign or from before the job. `doubtful_work` picks the jobs that lack such a majority, and the
epoch's first snapshot marks them `awaits_client`.

The leader holds a marked job back, and has the workers keep its work. A client that was told of a failure polls no more, so a long poll or an upload shows that this one was not, and the job goes on.
A look with `lazyjoin job` does not count, nor does a reader. With no such client the job fails after its stall timeout, or 10 s if that is longer. A job in object storage first asks its table
for its commit, as before, and one that is past its intent is not held.

**Limits.** A disk that goes back to a copy made while the job ran shows it as running, and cannot be told from a sound one. A second client that follows the same job and missed the failure claims it, and so does
a repeat with the same `--job-id`.

**Cost.** Nothing in a running cluster. After a restart in which fewer than a majority of the disks know a job, it waits for its client's next poll, and fails if that client has gone.

**Tests.** `cli/tests/binary/unwitnessed_failures.rs`, and the search in `quorum/tests/model/failures.rs`, which also finds the first limit.

**The attempt to break it.** Another model found that a claim lived only in one leader's memory. If the client then died, the next change of leader failed a job that 48ea14f5 would have committed.
The claim is now logged, which also removes the leader's own set. The test is `a_claim_outlasts_its_leader`. By reading, that model also doubts a forgotten failure after a job's intent, which was not run.

## No restarted disk is believed

The first limit is now closed. A disk that was copied while the job ran is byte for byte what a sound one would be, so no rule can pass one and doubt the other. The third option above was therefore taken after all:
`doubtful_work` doubts every running job unless a majority of the coordinators has run on. That also keeps [a restored copy of a cluster](bug-k12-two-copies-of-a-cluster.md) from committing by itself.

**A failure after an intent.** The lead was right, though narrow. A bound job fails only after it has lost its race. If that loss is final, the resumed write loses again, and the job is then held like any other.
If the other writer's change has been undone, as by a rollback in an Iceberg catalog, the write would land. So a bound job that awaits its client now only looks for its commit (`Job::may_only_look`).
It cannot fail, so it waits a day for a claim and then ends as unknown. To call every reversible loss unknown was rejected, since each ordinary conflict in a catalog would exit with 3.

**Cost.** A job whose client has gone no longer survives a restart of a majority, or an upgrade, unless its command is repeated within its stall timeout. A waiting client notices nothing.

**Tests.** `a_join_that_exited_with_1_does_not_commit_from_disks_that_were_copied_while_it_ran`, and `a_bound_job_that_may_have_been_reported_failed_only_looks_until_a_client_claims_it` in the leader's scripts.
The search in `failures.rs` now demands that no condition resumes a failed job. Its second test, that restarted disks need no client, asserted the fault and now has coordinators that ran on.

## What is still open

The failure is told to one command, the coordinators lose it, and another command with that id claims the job. That command is truthfully told that it has committed. Take two histories, with the workers down and client B paused.

1. Nothing else happens. The coordinators restart on their disks.
2. The disks are copied, client A is told that the job has failed, and the coordinators restart on the copies.

When the workers and B return, every disk and every process is the same in both. Promise 3 demands that the first completes, so the second does. Only two ways out remain, and each gives up half of that promise:
fail every job across a restart, or tell nobody of a failure while the workers are down. A middle way was worked through on paper and not built: only the submitting process may claim, and only it hears of an unwitnessed failure.
The advised repeat after exit code 3 could then never resume a job, and `cancel` and `job` would have no answer while the workers are down.
`a_cancelled_join_does_not_commit_for_a_client_that_has_missed_the_cancel` is the second history, with `job` as client A, and is expected to fail.

## Review

A model that reviewed it, by reading, faulted that proof in part. Promise 3 demands that a stall is reported while the workers are down, but not that `cancel` succeeds. For stalls the proof rules out only the two extremes: the middle way keeps exit code 1 for the submitter, and is untried.

So `cancel` now exits with 0 only once the witnesses of a commit have recorded the failure, and with 3 otherwise. The job stops all the same, and a repeat confirms that when they are back.
The job's own command and `job` still report it as cancelled, like any failure, so that form stays open with the middle way. The expected failure now first demands that `cancel` does not exit with 0.
Two tests that cancel while every worker is paused expected exit code 0, and now expect 3: `a_cancelled_join_publishes_nothing` and `a_refresh_can_be_cancelled_and_outlives_its_leader`.
The simulator's clients ask for ever, so 8 of 4,400 seeds then hung in such a cancel. That client now gives up, but only if the failure is logged and under two fifths of the witnesses are sound.
A model that reviewed this found it too loose, and it still is: a worker that is only cut from other workers counts as unsound, though it could witness.

That model also found [B144](bug-b144-an-unclaimed-job-locks-its-table.md) and [B152](bug-b152-an-unclaimed-job-looks-once.md), and that the four tests in which files outlast a restore had come to cover only a job with a client. Each now runs with one and without.

## Only the first command hears of a failure without witnesses

This is the first half of the middle way. `job`, `jobs` and the page show such a job as `unknown`. A repeat exits with 3, and so does every command of a cancelled job. Only the command that started the job gets exit code 1, as promise 3 demands.
A refusal of bad input still exits with 2, since it is true of that command whatever becomes of the id.

The catalog lists the failures that lack their witnesses, and the `Witnessed` entry that confirms commits clears them. A mark in the leader's memory would not do: after an election with the workers down, last year's failures would turn back into `unknown`.
When the workers return, the leader asks them by itself. A reply is made before its round of witnessing ends, so the mark is read again as the reply leaves.

**Cost.** One more small log entry before a failure is told, and one more field in the snapshot and in a job's status. While over three fifths of the witnesses are down, a scheduler's retries get exit code 3 in place of 1.

**Tests.** `a_cancelled_join_publishes_nothing` and `a_join_without_workers_fails_once_its_stall_timeout_ends` demanded the fault. They now demand `unknown`, and their old states once the workers are back.
`a_refresh_can_be_cancelled_and_outlives_its_leader` expects 3 of its cancelled command. The expected failure has become `a_join_that_can_still_commit_for_a_paused_client_is_not_reported_cancelled`, which failed without the fix.
The simulator's client now gives up a cancel only if too few workers [can witness](review-of-widened-oracles.md#what-was-tightened).

### What no design can fix

The first command exits with 1, and a second with its id commits. The other half of the middle way, that only the submitting process may claim a job, does not prevent that. Take two histories, with every worker down.

1. The coordinators' disks are copied, and they restart on the copies. The workers return, and command B is run.
2. The same, but between the copy and the restart, command A is run with B's id and arguments. By promise 3 it exits with 1.

A has ended, no worker has seen it, and the copies are from before it. So when B starts, every disk and process is the same in both. In the first, B is a new job with enough, and promise 3 makes it commit. So it commits in the second.
That half would only move the window to backups from before the submission, and would fail every job whose command is repeated after exit code 3 and a restart. So it was not built.
What still holds is that nothing commits unless some command with that id waits for it, and that command is told so. `a_join_that_exited_with_1_does_not_commit_for_a_repeat` is the second history, and is expected to fail.

That proof is about one id. It does not excuse [B197](bug-b197-a-task-commits-twice.md), in which `job_id_for` still took such a failure for final, and a task committed under two ids.

## The latest review

A model that reviewed the proof found it sound only for backups from before the submission. For later backups it is a trade-off, and not shown to be unfixable.

## Backups from after the submission

These need one more premise, which [the guarantees](../docs/reference/guarantees.md) state: a job that was running when the coordinators restarted goes on for a repeat of its command.
Command A submits the job, every worker goes down, and the coordinators' disks are copied. Then take two histories.

1. A and the coordinators lose power at that instant, so their disks equal the copies. No disk loses anything, and nobody is told of a failure.
2. They run on until A exits with 1, as promise 3 demands. Then they stop, and the coordinators' disks are put back to the copies.

At the same later time in both, every node starts, and command B repeats the job from another machine. No worker was up to see the failure, and A is gone. If the result is a table of the cluster, no store has seen it either.
So every disk, clock and process that B can reach is the same in both. The premise makes B commit in the first, so it commits in the second.

| To close this form, give up | What that costs |
|---|---|
| Exit code 1 with the workers down | Every job that fails for lack of workers exits with 3, although no disk is ever put back. |
| That a repeat resumes a job after a restart | A plain power cut fails every running job. The form with an earlier backup stays. |

So the form with an earlier backup follows from promise 3 alone, and this one only together with that guarantee. Only the first row would close both. This section has not been reviewed.

## Fixed: the first option after all

An independent triage by a model pointed at the premise that every proof above shares: that exit code 3 is no explicit error. The brief asks for an explicit error and no partial result, and names no code. So the first row of the first table,
which we had dismissed in one line, was the fix. [True outcomes](true-outcomes.md) has it.
