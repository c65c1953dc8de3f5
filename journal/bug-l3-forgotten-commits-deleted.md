# L3: after a rollback, the files of forgotten commits were deleted

## How it showed

Coordinators came back on disks from a time when a job was running. They failed that job, which had committed since, and had its files
deleted. That included the data files of a Delta table whose log in S3 named them.

## What caused it

The failure of a job was taken as proof that its files are garbage. That is true only if the log has all that happened to the job.

The work on [recovering the catalog](recovering-the-catalog.md) had closed the way in which a worker shows a later position: the
catalog then forgets its running jobs and its tombstones. But if the workers' records are as old as the log, no node can tell that
it has gone back. A job that was cancelled or stalled before it found its own commit still had its files deleted.

## The fix

The log can go back only when the quorum is formed again, which begins an epoch. The first leader of an epoch logs that, and every
job that is running then counts as *carried over*.

- If such a job fails, its tombstone is *doubtful*. It is acted on only when every worker of the roster has listed its manifests, and
  none has one of that job. If one has, the files stay, `status` shows an unknown table, and `recover` brings it back.
- If it writes a table in object storage, it can neither go on nor fail until that table has been asked for the job's commit. However
  it ends, none of its data files is deleted, since a table's history can expire and so cannot prove that it never named them.

Every other deletion on a worker was read again. It needs a tombstone, a commit whose manifest does not name the file, or a trim, and
waits for the witnesses. Files of a job that the log does not know are left alone. `recover` deletes nothing without
[`--delete-leftovers`](bug-f8-leftovers-and-early-deaths.md), which goes through the same doubtful tombstones.

## The tests

`the_files_of_a_forgotten_commit_outlast_the_failure_of_its_job` and `a_table_in_s3_keeps_a_commit_that_the_cluster_has_forgotten`, in
`cli/tests/binary/restoring.rs`, and `a_job_from_an_earlier_epoch_fails_only_once_its_table_has_answered_and_keeps_its_data_files`.

## What it cost

The log and the catalog have new commands and fields. The other costs fall only on jobs that were running when the quorum was formed again.
The files of one that fails stay while any worker is away and not retired. One that writes to object storage cannot be cancelled until
its table answers, and it leaves its unpublished data files there, for the table's own vacuum.

## Manifests that cannot be read

A later review found that a worker listed only the manifests that were intact, so the leader took a damaged or unreadable one for absent. If that was so of every copy, the doubtful tombstone was acted on.
That deleted a forgotten commit's files in ten runs of ten. A worker now lists those manifests too, and they withdraw the tombstone as an intact one does. The leader logs that the files are kept.
`the_files_of_a_forgotten_commit_stay_while_its_manifests_cannot_be_read` shows it. The cost is one more field in the worker's answer, and that a failed job's files stay if its folder could not be read just then.

## Two manifests of one job

The same review found one more gap, which needs a rollback that no node can tell. A job that commits again can get an earlier `CommitOrder` than its forgotten commit had.
A worker that is not sent the new manifest keeps the old one, and `recover` believed the one with the later order, although the second commit may have had its files deleted.

Either manifest names a whole result of the job. So `recover` now takes the one that lacks the fewest files on the workers, and the order only breaks a tie (`client/src/recovery/inventory.rs`).
The files of both are read against their checksums before it chooses. `of_two_manifests_of_one_job_the_one_whose_files_are_left_is_restored` shows it.
It was also run once on real processes, with one of three manifests rewritten to have a later order and a file that is gone. By the order alone, `recover` exited with 1 and the table could not be read.
With the fix it came back byte for byte. No format or message has changed. An independent review read the fix, and ran nothing. It found no fault, since whichever manifest is taken is a whole result of the same job.

## Two manifests, with workers away

`recover` can judge only by the workers that answer. If the keepers of the second manifest were away, it restored the first, and exited with 3. That could not be put right: the leader deleted the second commit's files,
since its manifest did not name them, and a further `recover` left a table alone that the catalog had. The leader also counted a worker with the first manifest among the keepers of the second.

No order could mend this, since the manifest that is away is never compared, and only clocks could number a forgotten epoch. Either manifest is a whole result, so the fix goes by the files alone.

- In a cluster that has been recovered, no file of a job is deleted as unnamed while its table has a file with no holder, and `recover` does not call such a cluster healthy.
  At first this held for every cluster, and two seeds of the simulator found garbage that stayed.
- A further `recover` that finds another manifest whole puts it in the place of one that lacks files. It asks for a join that is waiting for that table to be cancelled first.
- If it sees both, and both lack files while a worker is away, it restores neither and exits with 3, since a restored manifest overwrites copies of the other. The exception is a table that a backup of the catalog has.
- If a job has outlasted an epoch, or a recovery has seen two of its manifests, a worker's list does not make it a keeper. Only storing the manifest for the present leader does, so the second commit is confirmed and kept as any other.

If every copy of the second manifest is lost, that is the loss of three machines and of the coordinators, and `recover` reports the files that are missing and exits with 1.

`a_forgotten_commit_that_a_recovery_has_believed_gives_way_to_the_one_whose_files_are_left` shows it on real processes, with a first manifest that the test writes. The other tests are
`of_two_manifests_that_both_lack_files_neither_is_restored_while_a_worker_is_away` and `a_listed_manifest_of_a_job_that_outlasted_an_epoch_is_stored_again`. They replace a test that was expected to fail, and that demanded a later order of the second commit.

**The cost** is one more step of a recovery in the protocol. No stored format has changed. The manifest of such a table is written again by each leader, and on a keeper that reconnects, which a full disk can refuse.
In a recovered cluster, a table that has lost a file keeps the segments of its lost races until it is whole again, or dropped.

## The attempt to break it

An independent review read every order that deletes stored data, under the new rule for forming the quorum. It followed a job that resumes and commits again, one whose inputs are gone, and copies that had moved since the backup, and found no
loss. It wrote no new rollback of its own.

The fix had narrowed the promise that a job's unpublished uploads are deleted. The review looked for a safe way to keep it, and found none: after a restore of every disk, an honest restart and a rollback
look the same, and only the table's whole history could show that no version names a file. So the promise stands again in [s3.md](../docs/reference/s3.md), and the leak is
[a known issue](bug-f8-leftovers-and-early-deaths.md) with a test. No existing check was changed. That entry also says how the table was later made to answer for most such files.

A further review read the fix for manifests that cannot be read, ran the tests of `restoring.rs`, and did not break it. A list that fails as a whole does not count as a list, so the files stay.
A doubtful tombstone still needs every worker's list, although the leader no longer waits over 30 s for one before it looks for keepers. `recover --delete-leftovers` spares a job whose manifest is unreadable.
The fix's test no longer waits for an unknown table, since a damaged manifest makes none, but for the leader's warning. It demands the same files. The other changed tests only pass the new field.

### The review of two manifests

A join of five workers really committed twice, on real processes. Every disk went back to a copy from the middle of the join, and two workers kept what they had stored for the first commit. Then the coordinator was lost, and `recover` ran while the keepers of the second manifest were away, and again with all.
In ten of twelve runs the first `recover` restored the first manifest. In all twelve, the second brought back a table with every key once, the other commit's files were then deleted, and a third `recover` found the cluster healthy. 4,000 seeds of the simulator from 7300000000 passed.

**The fix had a new bug.** The second `recover` gave the table other files under the same version, such as 45 in place of 47. `cat --if-version --segments` accepted the old version, so a task that was run again could add a share of the second commit to shares of the first, with exit code 0.
`segments` now also prints an `exact_version`, which ends in a digest of the files' checksums. `--if-version` takes either form, and Ray's and Spark's tasks pass the longer one. Spark's had passed none.
The fix's test on real processes now demands the refusal. A reader of a whole table keeps the list with which it began, and needed no change.

The expected failure that was removed demanded a later order of the second commit, which was a means and no promise. Its replacements demand the table itself.

A further review read the digest. A version's files and their order never change, only their holders, so a repair, a retirement or a failover cannot change it.
It had first taken the place of `version`, which earlier releases document as the table's version, and which a host may compare with that of `tables`. So `version` has its old meaning again, and the test demands that.
A host of your own is therefore protected from the second commit only once it passes `exact_version`.

Another review ran that on a table that 0e7bf43 had loaded. `version` equalled that of `describe`, `--if-version` took both forms, and it refused one with another digest. It read Ray's and Spark's use of it, and did not run them.
