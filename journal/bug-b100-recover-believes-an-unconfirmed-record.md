# B100: `recover` took away a confirmed table for a job that was cancelled

**Found by** a model that tested the core. Two coordinators and two of seven workers were cut off as a `--replace` was logged, so it was never confirmed. One of those coordinators began afresh on the other side, where the job was then cancelled. When the workers returned, `status` asked for `recover`, which withdrew the confirmed version and committed the cancelled job.

**Cause.** Workers store the record of a replacement and the new manifest in the round that confirms them, so both can be left by an entry that the log later loses. The plan believed them even against a catalog that had lost nothing confirmed.

**Fix.** The leader tells the command which versions stand. A version stands if no recovery is pending, or, after a partial recovery, if it was committed since. No record withdraws it, and no manifest takes its name. This covers a forgotten `drop` too. The result of the failed replacement comes back as `NAME.VERSION`, and the job stays failed. It is kept because a recovery deletes nothing, and because `status` would otherwise go on asking for one. The cost is one list of ids in one reply.

**A wrong first try** kept every failed job failed. `the_files_of_a_forgotten_commit_outlast_the_failure_of_its_job` then failed: after every node has gone back to a backup, a confirmed commit looks just the same, and must come back. So a failed job whose table's name is free still becomes committed.

**What that left.** If every coordinator then lost its disk too, nothing disproved the record, and the replacement took effect. That first fix also caused [B121](bug-b121-a-second-recovery-trusts-the-first.md).

**The second fix removes the cause.** Workers get a manifest or a record only once its entry is settled: its position has been witnessed, and the term confirmed since (`leader/cluster/round.rs`).
That is what a reply to a client rests on, so no log can go on without such an entry. The drops that overtake a commit on full disks follow the same rule. No format and no message has changed.

**Options that were rejected on paper.**

- Each record carries its log position, and workers keep the log's history. A record is an empty file, so that a full disk can take it. And a recovery continues its history through every mark that it sees, which makes a lost branch look like a true one.
- A working leader has workers erase the records that it knows to be false. That does nothing if those workers return only after the catalog is lost.
- The older of two versions keeps the name unless there is a record. That is wrong when the lost replacement is older than a confirmed one.
- Only a majority of records is believed. A confirmed drop would be undone when its witnesses are away.

**Cost,** counted and not timed. A new table waits for the witnesses and then for its keepers, where it waited for both at once. A drop or a replacement takes one more exchange with every worker. Each also takes one more confirmation of the term.

**A third fix, since undone, was for what earlier releases left.** Their false record was the same empty file as a true one, and stayed on its disk for good. A model that reviewed the second fix suggested marking new records.

- A new record is `dropped/JOB-settled`. After an upgrade every worker takes over the catalog's records again, under that name, since its old receipt no longer holds.
- A worker that has them all adds `dropped/all-EPOCH`. The catalog has missed no drop of a version that was committed since its last recovery, whose epoch that is.
- With no catalog, an old record is false if some worker has that file for the version's epoch, and none has a new record. The version then also beats its supposed replacement.

The file is a record like the others, so it is lost with their folder, and is the first to be forgotten.

Also rejected on paper: to disbelieve every old record would undo confirmed drops if the catalog is lost before the upgrade. To have the leader rewrite each standing manifest would make the first commit wait for all of them, on full disks too.
The receipt alone could not serve as the proof, since the first recovery overwrites it, and a second would believe the record again.

It caused [B196](bug-b196-a-backup-disproves-true-drops.md), which was worse.

**What is left.** A false record of an earlier release is believed once the catalog is lost. If that happens before the upgraded cluster has run, the disks are the same as after a confirmed drop that reached only some workers.
For a later loss nothing is proved: that form is open after one failed attempt.

**Tests.** `no_worker_gets_a_manifest_or_a_record_of_an_entry_that_the_log_may_lose`, among the leader's scripted tests. The two `a_replacement_that_was_never_confirmed_...` in `recovering.rs` plant what an earlier release could leave.
`a_drop_by_48ea14f5_outlasts_a_recovery_whether_or_not_this_build_has_run` guards the true records. `a_false_record_of_48ea14f5_takes_no_table_if_the_catalog_is_lost_before_the_upgrade` and `a_replacement_that_was_never_confirmed_takes_no_table_once_the_catalog_is_lost` are expected to fail.

**A mistake on the way.** A round is abandoned if one of its tables goes before it has a manifest. The first version then abandoned every following round too, which hung about 1 in 130 seeds of the simulator.

## The latest review

A model that reviewed the attempt accepted that identical disks cannot be told apart. It found no proof for the cases of 10,000 drops and of a restored version.

## The fix that ended it

The disks are the same as after a confirmed drop that reached only some workers, but they visibly disagree. So `recover` [asks](one-rule-for-recovery.md), and records the answer. New records are marked, and need no question.
The two tests that were expected to fail now pass, and go through the question. The price is that a true record of an earlier release gets the question too, if a worker lacks it, the version is still whole, and the upgraded cluster has never run.
