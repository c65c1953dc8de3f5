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

## What is still open

The original can find no commit just before the copy makes one, and delete the files just after the copy has checked them. `the_files_that_a_restored_cluster_is_committing_outlast_the_cleanup_of_the_original` is expected to fail for that.
It takes both clusters running at once, and was not seen on real processes.
The two could agree through an object in the job's folder that only one can create, but it would have to stay there after every failed job, since a paused worker may delete at any later time. That was not built.

The original also still reports its job as failed, although the table has the copy's commit.

## The attempt to break it

An independent review read the clean-up, and did not run the two clusters again. If the table cannot be asked, no file is deleted. A table that is unreadable or refuses three workers ends the clean-up, which then leaves the staged files too.
Other errors are tried again for at most an hour under each leader. Each job's clean-up is a request of its own, for which no later job waits.

Besides the race above, one route was left: the table was not asked if the failed job had left the catalog's history before its clean-up, which is due 2 s after its end. No existing check was weakened.

That route is now closed. Only the staged files of such a job are deleted (`leader/src/objects/cleanup.rs`), and `a_failed_job_that_has_left_the_history_keeps_its_data_files` checks the request for it.
It takes 10,000 later jobs that end before the clean-up, and was not run on real processes. The cost is that the job's data files stay until the table is vacuumed. An independent review followed the request into the worker by reading, and found that without a digest it deletes no data file.
