# F8: files that were never deleted, and a death that was never reported

## How it showed

The files of a join that ran while the coordinators went back to older disks stayed on the workers for good. And a worker that died in
a join's first half second was missing from the join's report of lost workers.

## What caused it

The older log had never heard of the join, so nothing gave it a tombstone. The job's history counted a worker as taking part only once a
snapshot had seen it, and the first is taken after half a second.

## The fix

That the log does not know a file is no proof that it is garbage, as [L3](bug-l3-forgotten-commits-deleted.md) shows. So such files go only on the
operator's word. `recover --dry-run` now works on a healthy cluster, and lists them. `recover --delete-leftovers` logs a tombstone for
each such job, if every worker answered and no manifest of that job went unread. Unless the job is on record as dropped, the tombstone is
doubtful, so the leader too checks that no worker has a manifest. One run discards at most 256 such jobs.

The second bug had been fixed after 0.1: the history starts with the workers that are live when the join starts.

## The tests

`the_files_of_a_job_that_fails_after_a_restart_are_deleted_and_unknown_ones_only_on_request` in `cli/tests/binary/restoring.rs`, and
`a_worker_that_dies_before_the_first_snapshot_is_reported_as_lost` in `history/tests/scenarios.rs`.

## What it cost

`recover` has a new flag and a new step, and the log a new command. The files still take room until an operator runs it.

## The attempt to break it

An independent review read `--delete-leftovers` against running jobs, absent workers and unreadable manifests, and found no way to have it delete a table. No existing test was changed.

It left one leak: the unpublished data files in object storage of a job that ran while the quorum was formed again. [L3](bug-l3-forgotten-commits-deleted.md) says why they stayed.

## Files in object storage

The catalog may have forgotten a commit of such a job, but the store has forgotten nothing. So when the job ends, a worker lists its folder and then asks the table (`storage/output/unnamed.rs`).

- **Delta** keeps a receipt for good. With one, the files of that version are kept, provided that they are as many as the receipt says. So is every other file that the log names. A folder with no log proves nothing.
- **Iceberg** keeps every file that any snapshot names. A table proves nothing if it is in a catalog, if its data folder is not the job's, or if it lacks the job's snapshot and may have expired it.
- **Unless the table has the job's commit,** a write that the catalog has forgotten could still be on its way. Such a write is made from the lists in the job's folder, so those lists and their files are kept.
- If the table cannot be read, no data file is deleted.

The tests are in `cli/tests/binary/restoring.rs`. `a_job_that_outlasts_a_restart_of_the_quorum_leaves_no_unpublished_file_in_s3` was expected to fail, and now passes for both formats.
`a_job_that_was_restored_to_before_its_uploads_deletes_no_file_of_its_forgotten_commit` restores every disk, after the forgotten commit has been replaced by another.

The protocol has one more request, and no stored type has changed. After such a job, one worker reads every manifest of an Iceberg table once.

What stays is a known issue: the listed files of a job that fails, and all data files if there is no table to ask. Only a commit in the intended version could rule out the late write, and a job that fails must make none.
`a_job_that_fails_after_a_restart_of_the_quorum_keeps_only_the_files_that_it_had_listed` demands that other files go, and is expected to fail for those.
`a_job_that_outlasts_a_restart_of_the_quorum_leaves_no_unpublished_file_in_a_catalogs_table` is expected to fail for a job that commits to an Iceberg catalog.
Three more are expected to fail, each for a file that the job never listed:

- `a_job_with_a_layout_that_outlasts_a_restart_of_the_quorum_leaves_no_unlisted_file`, for a job that commits and one that is cancelled.
- `a_job_that_fails_to_create_its_table_after_a_restart_of_the_quorum_leaves_no_unlisted_file`, in both formats.
- `a_job_that_fails_after_a_restart_of_the_quorum_leaves_no_unlisted_file_in_an_iceberg_table`, if a snapshot has expired. If none has, it demands that the file goes.

No fix was made for these. In each, a forgotten commit can leave the same objects behind as no commit at all: its list was handed to the client, its log was removed, or its snapshot expired.
The last two are among the ways in which the review below lost committed files.

### The attempt to break that

An independent review let a job commit, changed the table, and restored every disk of the cluster to before the commit. The clean-up then **deleted committed files** in three ways:

- An Iceberg table was renamed in its catalog, and a new one was made under the old name. Both had the same location, and the new one named none of the files.
- A Delta log was removed, which is how a table is turned into plain Parquet.
- A Delta table was made again from its own files, as by `CONVERT TO DELTA`. It named them, but had no receipt.

Each took the lack of a trace for proof that the job had never committed. By reading, the same held for an Iceberg snapshot that expired after another table had taken over its files.
The rules above are the mended ones. The four tests are named `the_files_of_a_forgotten_commit_...`, and those of the three ways were seen to fail before the fix.
The cost is that more files stay: those of any such job in a catalog, and those of a failed job that was to create a Delta table. A Delta log is also read once more.

One case was only read. If the log was removed and the restored job runs again and commits, the files of its first commit are deleted, and the folder holds its second result.
The helper that lists a table's data files in these tests now leaves out checkpoints. The test that had been expected to fail is as strict: it demands that the table reads back, and has exactly the committed files.

A later review read the mended rules against a rollback, an expiry, a table that was made again, and one that was registered in a catalog. It found no further way to delete a file that a table names, and ran no case of its own.

### Why claims do not close it

A commit now writes [a claim](bug-new-a-cluster-deletes-what-its-copy-committed.md#a-clean-up-and-a-commit-that-cross) first, so a folder with none seems to prove that no write is on its way, and that the listed files may go.
That was considered and not built. A job can outlast an upgrade, which is itself a restart of the quorum, and a worker of an earlier build writes no claim. Nor does the lack of a claim rule out a forgotten commit, whose clean-up has deleted it.
Either mistake deletes committed files, where the leak only takes room. Such a job's merged pieces are now among the files that can stay, as they were if the restart came before the merge.

### Claims close one part

The first objection above has lapsed. Every release that writes lists also writes claims: 7819989 has no lists, and d6c88c6 has both. The second never applied to the listed files alone.
The clean-up already deleted a job's *unlisted* files on the table's word that it had no commit of the job, and kept the listed ones only for a write that might be on its way. Such a write has a claim, and a claim already keeps every file.
So the reading of the lists was deleted from `storage/output/unnamed.rs`, and with a table that answers and no claim, a failed job leaves nothing.

`a_job_that_fails_after_a_restart_of_the_quorum_leaves_no_file_unless_a_commit_has_claimed_it` replaces the expected failure. It also plants a claim, and then demands that the files and lists stay.

Files still stay where the table cannot speak for them: there is none, it is in a catalog, its snapshots have expired, or the job has a `--layout`. They also stay in a store that takes no notice, and after an unknown outcome.
A mark that every commit leaves for good would close the first four, since a folder with neither mark nor claim was never committed. It was not built. No commit of d6c88c6 has that mark, so a backup from that release would have
committed files deleted. And a vacuum skips the mark, so every job would leave a folder for ever, in order to spare a rare job some files that the same vacuum removes.
