# K12: a restored copy of a cluster committed a job that the original had failed

**Found by** a model that reviewed [the clean-up of two copies](bug-new-a-cluster-deletes-what-its-copy-committed.md).

**How it showed.** A cluster was backed up during a join, which then exited with 1. A copy that was started from the backup resumed the join with no client, and committed. The advised rerun under a new id appended the rows again.

**Cause.** Restarted coordinators believed their disks that the job was still running. An [earlier entry](repeats-and-assumptions.md) argued that the original cannot reach the copy, and overlooked that the copy need not go on.

**Fix.** A copy begins with a restart of every coordinator, after which [a job waits for its client](bug-b98-a-failed-job-commits-later.md#no-restarted-disk-is-believed). The client that was told of the failure asks no more, so the job fails on the copy too. The cost is in that entry.

**Test.** `a_restored_copy_of_a_cluster_does_not_commit_a_job_that_the_original_has_reported_failed`, in `cli/tests/binary/restoring.rs`.

## What cannot be fixed

Somebody also runs the command on the copy. It commits there and is told so, while the original reports a failure. The two share only the store. Take two histories that begin with the same backup.

1. The original is destroyed at once. The copy starts, and the command is repeated on it.
2. The original is cut off from the store at once, and runs on. The copy starts, and the command is repeated on it.

The copy, its client and the store receive the same messages in both. Promise 3 makes the first commit, so the second commits. The original of the second cannot tell it from a third history, in which the store is down and there is no copy.
There promise 3 makes it fail the job. So in the second, one cluster reports a failure and the other a commit. A record of the failure in the store would narrow this and not close it, since the original cannot write one.
The same holds for one id on any two clusters. The table still gets one commit for that id, and a repeat on the original finds it.

`a_job_that_a_restored_copy_of_its_cluster_has_committed_is_reported_committed_to_a_repeat` had come to demand the original's exit code 1. That line is an expected failure again.

## Review

A model that reviewed it, by reading, found that the proof holds if a job must exit with 1 while its store is down. But that expected failure is another history: the commit is in the table before the cancel, and the store answers.
A look at the table, with a time limit, before any failure is reported would fix that form. The client cannot simply repeat its request, since a cluster that had just been restored would start the job again.
The leader would have to hold back each failure of a job with a table until a search has ended, and a failure that `job` has shown could still turn into a commit.

`a_job_whose_store_is_down_is_not_reported_failed_after_a_restored_copy_has_committed_it` is the history of the proof. It is expected to fail.

## A look before every failure

The leader now holds back the reply, and not the failure. Before the job's own command, `job` or `cancel` is told that a job with a Delta or Iceberg table has failed, a worker looks there for its commit, with the search that repeats use (`leader/objects/looks.rs`).
If it is there, the job is settled as committed: its command exits with 0, and `cancel` is too late. The work still stops at once, and no new state is stored.

| Option | Verdict |
|---|---|
| Keep the job running until the look has ended | A new stored stage for every way to fail, and `job` would still miss a [later commit](bug-b42-a-refusal-became-the-outcome.md). |
| Exit with 3 if the store does not answer | It breaks promise 3, and no job could be cancelled for good during an outage of its store. |
| Look before each reply, for at most 10 s | Kept. A waiting command gives it at most a quarter of its stall timeout. |

What is left is the proof above: the store does not answer in that time, or the copy commits after the failure was told. The second is the same as running the id on any other cluster.

**Cost.** Each such reply reads the table's metadata once. With the store down it comes up to 10 s later. A join with no cluster does not look.

**Tests.** `a_job_that_a_restored_copy_of_its_cluster_has_committed_is_not_reported_failed`, which got exit codes 0 and 1 from the cancel and the join without the fix.
The two tests in which a failed job keeps the files of a copy's commit now take the store down for the cancel, since the job would otherwise not fail. They assert the same.

## A look that gets no answer

A model that tried to break that fix found that "what is left is the proof above" claimed too much. The proof binds only the exit code of the job's own command, and nothing makes `job` call a failure final.
Yet `job` said `cancelled` of a job that had committed elsewhere when no worker was up to look, and when a working store took 4 s for each request.

A reply now says whether its look was answered. If not, `job` and `cancel` show the job as `unknown`. A longer look was rejected, since some store is always slower and it needs a worker too.

**Cost.** One more field in a job's status. A failed job with a `--job-id` is `unknown` whenever its table cannot be read within 10 s, even if it was shown as failed before.

**Still open.** The job's own command exits with 1 after such a look, and `cancel` with 0. The proof covers the first only for a store that is down, and does not cover the second. `jobs` and the page do not look, and a job with a generated id is not doubted.

**Test.** `a_failure_is_unknown_while_no_worker_can_look_in_its_table`, in `restoring.rs`.

## The latest review

A model that reviewed the proof found that it holds for a store that cannot be reached. It does not cover a slow store, or a cluster with no worker up.

## The proof, for a slow store and for no worker

It has two premises. A job that has enough commits. And the command that started a job which cannot advance ends with exit code 1, also while the store or every worker is down.
Both are promise 3, if exit code 3 does not count as its explicit error. In each case below, the first history has no copy. In the second, a restored copy with its own workers commits at once.

| Case | First history | Second history | Why the original cannot tell them apart |
|---|---|---|---|
| A slow store | The store never answers the original, whose command exits with 1 at some time T. | The store works, but its answers to the original come after T. | Until T it receives the same messages. |
| No worker | The original's workers are down for good, and its command exits with 1. | The same, with a healthy store. | The commit is recorded only in the store and the copy. Where only workers have the store's credentials, no process that is up can read either. |

So the command exits with 1 in each second history too. That holds for any time limit on the look. It does not show that 10 s is the best limit: a longer one catches more slow stores, and delays every failure during an outage.
This section has not been reviewed.

## What no proof covers

Promise 3 binds only the command that started the job, and only for a failure other than a cancel. After a look with no answer, `cancel` still exits with 0 beside the state `unknown`.
By reading, the command of a cancelled job and a repeat that was following the job still exit with 1. **These three can be fixed, and are not.**

The fix is to treat `is_unchecked` as `is_unwitnessed` is treated: exit code 3, in `Client::follow` and in the command line's `cancel`. No message or stored format changes, and the first command's other failures keep exit code 1.
It was not built, for lack of time to run what it touches. Tests in `restoring.rs` demand exit codes 0 and 1 from a cancel with the store down, and the audit accepts exit code 3 only for the causes that it lists.

## Fixed

Those three, and the first command too, now exit with 3 after a look with no answer: see [true outcomes](true-outcomes.md). A run on another cluster after the failure was told is a new run, and is told the truth.
