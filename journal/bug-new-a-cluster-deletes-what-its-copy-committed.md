# A cluster deleted the table that its restored copy had committed

This bug has no number. It is a sibling of [L3](bug-l3-forgotten-commits-deleted.md), and an independent review found it.

## How it showed

Every node was paused in the middle of a join into a Delta or Iceberg table. Copies of their disks were started on another network, where the join went on and committed, with exit code 0.
The original cluster then woke. Its join failed, because the copy had cleaned up its staged files, and its own clean-up deleted every data file of the committed table.

## What caused it

Both clusters have the same job, and so the same folder in the store. The copy knows that its log may be incomplete, and asks the table. The original has never restarted, and took its own record of a failure for proof that no table names those files.

## The fix

Before a worker deletes a data file of a failed job, it looks in the table for that job's commit, or for the list that a job with `--layout` publishes. If there is one, only staged files go (`storage/src/output/job_folder.rs`).
A job that has committed keeps every data file if its folder has the lists of another cluster's merge, since the commit may be of those.

## The tests

`a_job_that_fails_keeps_the_files_that_a_restored_copy_of_its_cluster_has_committed`, in `cli/tests/binary/restoring.rs`, writes the copy's commit by hand.
`the_files_that_a_restored_cluster_has_committed_outlast_the_cleanup_of_the_original` has each of the three rules.
The two cases in `testing/cases/cases_restoring.py` run both clusters. They were broken before the fix, and hold after it.

## What it cost

The request to clean up has one more field, and no stored type has changed. The clean-up of a failed job that wrote data files reads the table's metadata once.
It waits while the table or its catalog does not answer, and leaves the job's files if the table cannot be read.

## A clean-up and a commit that cross

That left a race. The original could find no commit just before the copy made one, and delete the files just after the copy had checked them. An object that only one side can create would have to stay after every failed job,
and a failed job is to leave nothing. So each side now writes an empty *flag* in the job's folder and then looks for the other's (`storage/src/output/flags.rs`).

- A commit writes a *claim*, looks for notices, checks its files and commits. The claim goes when the table has the job's commit, or when its write can never land.
- A clean-up lists the files, writes a *notice*, looks for claims, asks the table and deletes. The notice goes when its files are gone, after which the commit's check fails.

At least one sees the other, however long either is paused. If both do, the clean-up stands back and the commit tries again. The clean-up of the restored copy follows the same rule.
Reading every deletion in a job's folder found four more ways to the same loss, none of which was seen on real processes:

| The way | The fix |
|---|---|
| A merge deleted its small pieces, which the other cluster may commit as they are. | Pieces stay until the job has ended. |
| The original woke when the table no longer showed the copy's commit, as after a rename or an expiry. | A job that has outlasted a restart of the quorum leaves the empty object `_committed` in the place of its claim, or else keeps its claim and its lists. The original then deletes no data file, whether it fails or commits. |
| With `--layout`, the original took the copy's list of files for its own, and deleted the files that its own merge did not name. | The published list is compared with the job's own. |
| A clean-up had deleted one cluster's lists and not yet the other's, so that the other saw no rival. | The lists of several merges stay. |

`the_files_that_a_restored_cluster_is_committing_outlast_the_cleanup_of_the_original` was the expected failure. Its copy had only listed its files, which cannot be told from a job that has failed.
It now runs the commit's own check and the clean-up against each other in 3,200 orders, with each paused at every request. Beside it are a test for each of the last three ways, and two that demand that no flag is left.
The first way has no test, since its code is gone.

It costs each commit a write, a listing and a deletion, and a clean-up a few requests more. The request to merge has one field less, and no stored type has changed. Both clusters must have this fix.
Merged pieces take room in the store until the job's clean-up, and are among the files that [F8](bug-f8-leftovers-and-early-deaths.md) can leave. A failed job's data files stay if the store refuses to write an empty object,
or if a worker wrote a claim after its race was lost and then died. A commit that meets the notice of a clean-up that has died ends as unknown, unless another clean-up removes the notice in time.

## The report of the original

The original failed for lack of the objects that the copy had cleaned up, although the table had the job. A job that has lost an object now asks its table first, and is committed if the table has this very job's commit (`leader/src/objects/finishing.rs`).
The test is `a_job_that_has_lost_an_object_asks_its_table_for_a_copys_commit_before_it_fails`, and the two cases now demand exit code 0 of the original.

A job that is cancelled or times out on one cluster can still be committed by the other. No fix is possible for that: a job must be able to fail while its store is down, and the store is all that the two share.
The cluster that failed the job answers a repeat from its own record, with exit code 1. That is the known issue "Two copies", and `a_job_that_a_restored_copy_of_its_cluster_has_committed_is_not_reported_failed` is expected to fail.

## The attempt to break it

An independent review read the clean-up, and did not run the two clusters again. If the table cannot be asked, no file is deleted. A table that is unreadable or refuses three workers ends the clean-up, which then leaves the staged files too.
Other errors are tried again for at most an hour under each leader. Each job's clean-up is a request of its own, for which no later job waits.

Besides the race above, one route was left: the table was not asked if the failed job had left the catalog's history before its clean-up, which is due 2 s after its end. No existing check was weakened.

That route is now closed. Only the staged files of such a job are deleted (`leader/src/objects/cleanup.rs`), and `a_failed_job_that_has_left_the_history_keeps_its_data_files` checks the request for it.
It takes 10,000 later jobs that end before the clean-up, and was not run on real processes. The cost is that the job's data files stay until the table is vacuumed. An independent review followed the request into the worker by reading, and found that without a digest it deletes no data file.

### The attack on the flags

An independent review looked for what the flags break on a single cluster. It found no lost data and no wrong answer, and four lesser faults. It saw the tests of the first three fail on the earlier build:

| The fault | The fix | The test |
|---|---|---|
| Each try at a commit wrote its claim again. A writer that may not overwrite could so never commit after one failed try. | A refused claim is no error if it exists. | `a_commit_is_tried_again_by_a_writer_that_may_not_overwrite` |
| A full store refused the notice, so a failed job freed no room at all. | Its staged files then go, and the next try may find room. | `a_job_that_fails_in_a_full_store_frees_the_room_of_its_staged_files` |
| A command with no cluster wrote flags too, although it can have no copy. By reading, it could also exit while its own leader had a notice up, and leave that. | It writes none. | `with_no_cluster_a_cleanup_writes_nothing` |
| A claim that landed after its race was lost kept every object of the failed job. | Its packs and indexes go. | `a_late_claim_of_a_failed_job_keeps_none_of_its_files` |

In the second and the fourth, the data files still stay, where they went before there were flags. That is now part of F8, and those two tests are expected to fail for it. To delete without a notice, or in spite of a claim,
would bring back the loss of a committed table, which is worse than the leak. The review also found that the advice to repeat a failed job was wrong, as said above.

Before these fixes, the Delta and Iceberg trials passed, and so did 32 rounds of chaos in S3 for each format. With flags and a mark planted in a job's folder, lazyjoin, `deltalake`, pyiceberg and a glob in DuckDB read the right rows.
A full vacuum by `deltalake` deletes them like any other unnamed file. After the fixes, the Spark plugin's tests of Delta, Iceberg and Parquet writes passed on Spark 4.1. An upgrade in the middle of a job was only read: a claim is written by each try, so a job that an earlier build has bound needs nothing more.

Three things in the tests had come to depend on chance. `a_job_whose_log_is_deleted_under_it_ends_as_unknown_and_keeps_its_files` failed once, since it had counted the merged pieces of an earlier job, which that job's clean-up then deleted.
It [now waits](bug-new-tests-after-one-stall.md) for that clean-up before it counts. And by reading, the tests' S3 server took a clean-up's notice for the first upload of the next job, and could so stop that job too early. It now leaves flags out.
`a_cluster_reads_and_writes_tables_in_a_shared_folder` could have looked at the mode of such a piece just as it went, and now takes its file from the log.

The replaced test is as strict as the old one. That one demanded that a failed job keeps files which a copy has merely listed, and any failed job that has merged has such files, so it contradicted P87.
The new one demands what matters, that no committed file is gone, and runs the real check of the commit. It also demands that both outcomes occur, and its clock is simulated.

### The attack on those four fixes

Another independent review looked for a way in which they delete a file that a commit names, and found none. By reading, all that goes with no notice, or in spite of a claim, is under `_staging/` and is no list.
A commit needs only its lists and its data files, and a copy that is still merging fails for the lost object. A refused claim counts only if it is then seen to exist, and the look for notices still follows it.
A job's folder is named by a random id and not by `--job-id`, so two commands with no cluster never share one.

In 20 rounds for Delta and 20 for Iceberg, three such commands with one `--job-id` appended to a local table at once, and one of them was interrupted or killed at a random time. The other two always exited with 0,
and the table gained the rows once. The two cases with a restored copy hold. The four new process tests around the flags passed ten times while their processes were stopped for up to 7 s about every 8 s.
The changes to `a_cluster_reads_and_writes_tables_in_a_shared_folder` and to the tests' S3 server weaken no check.
