# A recovery brought back neither version of a table that was being replaced

## How it showed

Every node was killed during a `load --replace`, as soon as one worker had recorded the replacement, and the coordinator lost its disk. `recover` exited with 0, and the table was gone.
The files of both versions were listed as leftovers, which `--delete-leftovers` would have deleted. That happened in 7 of 12 tries.

## What caused it

The leader asked for the new manifest and for the record that the old version was replaced at the same moment. The record is an empty file, and the manifest needs a sync, so the record usually came first.
A recovery leaves out a version that is on record as replaced, and cannot restore one that has no manifest.

## The fix

A round of witnessing that carries such a record begins only once the keepers have answered about its manifests. A worker that connects meanwhile is not given the record either.
If the new version has itself been replaced already, the round waits until that is logged too, and stores the latest manifest.
A power cut in between now leaves both manifests, and the older version comes back as `NAME.VERSION`.

A keeper that fails or falls silent has stored nothing. So no round ends, and none with such a record begins, until one worker has each of its manifests, and the workers are asked in turn (`cluster/first_manifests.rs`).
After three seconds, clients and `status` are told what is awaited, and reads are answered from the tables as they were.

## Full disks

A drop frees full disks, and it would wait behind such a round. So at first a commit that replaced nothing was still confirmed once every worker had refused its manifest for lack of room.
If every coordinator's disk was then lost, `recover` did not find the table, and listed its files as leftovers.

Now every load, join and attach waits for its manifest, and what makes room overtakes it (`cluster/log/room.rs`). Once a manifest has been refused and has waited for three seconds, workers witness the log in a round of another kind,
which records only the drops that clients have asked for. The leader then logs `DropsConfirmed`. From there no read shows those tables, their clients are answered, and their files are deleted, as are those of jobs that have failed or were cancelled.
That is one valid order, since the commit that waits has not been shown to anybody. A version that was only replaced is neither recorded nor deleted. The manifest is tried again four times a second.

Room that is set aside beforehand was not chosen, because a manifest has no small bound, and other writers can take the room in the moment when it is given up.

`a_commit_waits_for_room_for_its_manifest_and_a_drop_or_a_cancel_can_make_that_room` is a scripted test, with and without a replacement and a new leader. `a_new_table_that_commits_while_every_disk_is_full_is_recovered` used to be an expected failure.
The simulator's oracle takes a table as gone once `DropsConfirmed` covers its drop.

It costs availability. While no disk has room for a manifest, that job and later ones exit with 3 after their stall timeouts, and so does a `cancel`, although it frees its room. If a majority of the coordinators restarts in that time,
the new leader cannot tell what the waiting commit replaced, so `tables` and that one name wait too. An attach, which used to succeed on full disks, now waits like the others. The log has one new command.

A cluster that lives for one job does not wait, since it is never recovered.

## A drop that no disk can record

A disk may refuse even the empty file that records a drop, as when it has no inode left. The drop used to be confirmed all the same, with its record in memory. If every witness then restarted, and the coordinators
were lost too, a manifest that was not yet deleted brought the table back.

A worker now counts as a witness only if it has synced every record (`store/records.rs`). That alone would keep a drop from freeing the disk. So it keeps 64 empty files in `spare-records/`, and renames one for each record
that is refused. A drop takes two. At a later witnessing with room, the record is written and the file becomes a spare again. A store that was already full under an earlier release has no spares,
so it may put eight such files in `--data` itself, as hard links if it has no inode. The records in memory and their retries are gone.

`a_table_that_was_dropped_on_full_disks_is_not_recovered` now kills every node before any disk has room, and fails without the fix. `a_drop_that_no_worker_can_record_is_not_confirmed` fails if a refused record is ignored.
`a_record_that_the_disk_has_refused_outlasts_a_restart` used to be an expected failure.

It costs 64 inodes and one sync when a worker first witnesses, and availability. Once the spares of too many workers are used up by drops that freed nothing, drops and commits exit with 3 until an operator makes room.
That takes 32 drops, or four in a store without spares. With no free block on an ext4 disk whose blocks are 1 KiB, it took three, since the folder could not grow. An earlier release ignores a record that is still in a spare.
The sixth review below took this fix.

## The tests

`no_worker_records_a_replacement_before_the_new_manifest_is_stored`, among the leader's scripted tests, and `a_replacement_waits_until_some_worker_can_store_its_manifest`. With the fix, the experiment above lost the table in none of 12 tries.

Four random runs of four minutes then replaced tables from four clients at once, and killed every node 150 times in all. After each time, all coordinators' disks were emptied, or one disk was old, cloned from
another node or damaged, or two had changed places, or nothing more happened. Every table came back whole, and in a version no older than its last confirmed one.

## What it cost

A commit that replaces a table waits for the two steps one after the other, which is one more round trip and sync. That was not measured. No format or message has changed.

## The attempt to break it

An independent review broke the first fix, which went on when every keeper had failed. Five workers ran replacing loads and joins, with a retirement or a wiped disk, while some of them had full disks, failing writes and syncs, or cut links.
Then every node was killed, the coordinator lost its disk, and `recover` ran, in half the runs under a fault of its own. In one of 16 runs, three keepers had full disks, a worker with room recorded the replacement, and neither version came back.
By reading, keepers that were cut off did the same, and a first commit was confirmed with no manifest although other workers had room. The fix above now covers those.
With it, 75 such runs lost nothing. They had 2,094 replacements, 33 finished retirements, 72 spells of full disks, 76 of failing disks and 42 cuts. 5,300 fresh seeds of the simulator passed too.
So did an outside audit of retirements, full disks and lost coordinators (seed 8802, 423 commits), and a chaos run of disk faults (seed 8803, 66 joins). The review's own fix has had no further review.

The scripted test was made stricter: two keepers fail, and the record must wait for a third. No other check has changed.

A second review had three workers refuse every manifest during a replacement, and meanwhile killed the leader, restarted every worker, replaced the table again, or dropped another. Each time all commands succeeded once
manifests were accepted again. Eight replacements on real disks of 16 MB that were filled at about the same moment also all ended well, though none was seen to wait for its manifest.
It found that `jobs` got no answer during the wait, although `tables`, `job` and `export` did. It is now answered if every earlier failure has been witnessed, and the process test demands that. The changed scripted test is stricter than it was.

A third review read that change to `jobs`, and ran no case against it. A failure from before the waiting decision is told only once a round has covered it, a later one stays hidden, and a new leader waits until its own first round has ended.

A fourth review, of the fix for full disks, broke it in three ways. Each has a test that fails on the binary from before the review.

- **An attach was confirmed with no manifest.** On three full ext4 disks, `attach --replace` exited with 0, and after the loss of the coordinator `recover` found no version. An attach now waits like any other commit, which removes a special case.
  The reason for that case was that the wait would stop other jobs, but none can commit on such disks anyway. `a_table_that_is_attached_while_every_disk_is_full_is_recovered` is now an ordinary test, with and without a replacement.
- **After a restart of the quorum, nothing could be read or dropped,** so only an operator's hand could make room. A version that has its name and a manifest is confirmed whatever becomes of the waiting commit. It is now shown once a round for room has
  covered the new leader's log. The tests are `a_drop_can_make_room_for_a_manifest_after_the_quorum_has_restarted` and `other_tables_are_read_and_dropped_when_the_coordinators_restart_while_every_disk_is_full`.
- **A dropped table came back.** A full ext4 disk takes an empty file but no new folder, so a worker's first record of a drop failed, and was not tried again until the next change. With one keeper away, a drop exited with 0,
  every node was killed three seconds later, and `recover` exited with 0 and showed the table. Workers now make those folders when they first witness, and retry a refused record by themselves. The same experiment now leaves the table out, even with no pause before the kill.
  The test is `a_table_that_was_dropped_on_full_disks_is_not_recovered`. It costs four empty folders in `--data`. What remained is [fixed above](#a-drop-that-no-disk-can-record).

6,000 ordinary seeds of the simulator passed, but none of them made room for a manifest. So 6,000 scripts were drawn that fill every disk during attaches and loads, with drops, reads, failovers, power losses and workers' old disks.
Room was made in 4,790 of them, and none broke a promise. `a-drop-overtakes-an-attach-on-full-disks.txt` is a script of that kind. The simulator has no recovery, so it says nothing of that.

The oracle's new rule is right: it takes a table as gone only if the version that was last confirmed is the one whose drop was. `a_new_table_that_commits_while_every_disk_is_full_is_recovered` demands more than it did, and fails without the fix, as the scripted test does.
Two checks demanded that an attach be confirmed while every disk is full, which was the bug: `a_commit_on_full_disks_survives_coordinators_that_return_from_old_disks` and the chaos fault `FullThenOldDisks`.
In both, one worker was given room for the manifest, and stayed down while the old coordinators started.

A fifth review took those three mends. On stores of this build and of an earlier one, it made every `store/` read-only during an `attach --replace`, restarted the coordinator, read and dropped other tables, and then gave the coordinator
an old disk or a worker an empty one. No read showed the waiting commit or the dropped table, and `recover` was right in all four runs. It found two things.

- **After a restart of the quorum, an attached table could not be read** while a second attach of the same files waited for room, if that one's name sorted first. The leader now looks for a version that does not wait.
  The test is `an_attached_table_is_read_after_a_restart_while_a_second_attach_of_its_files_waits_for_room`.
- **The two replaced checks passed on a build whose full disks claimed to witness and wrote nothing.** With up to five workers it takes all of them to vouch for a log, so with one down the old coordinators could never form a quorum.
  In the process test, the backups were also older than what the workers had witnessed before their disks filled. Both checks now fill the disks first, and bring the worker that had room back with its earlier position. Both now fail on that build.

It also made the fix for [a drop that no disk can record](#a-drop-that-no-disk-can-record), and tried it on real disks with one keeper away. On ext4 and tmpfs with no block and no inode left, six drops succeeded and none came back.
On full stores from the earlier build, four succeeded and the fifth exited with 3, and no confirmed one came back. The eight process tests of full disks passed ten times each while all their processes were stopped now and then for up to 2.5 seconds.

A sixth review tried to break that fix, on tmpfs disks with one coordinator, and could not.

- With one keeper away and no inode left before each drop, 32 drops succeeded, and the next exited with 3 and named the full disks. `recover --delete-leftovers` brought back none of the 32, and kept the other ten tables.
  Once there was room, all 64 spares came back, and a second recovery agreed. So the cost above is real: from the 33rd such drop on, only an operator can make room.
- A worker had no inode from its first start, and later got room and witnessed a drop. In another cluster no worker had a block from its first start. `recover` was right in both.
- A new worker and a wiped one joined a cluster with 90 revoked keys, whose workers had been given 19,999 records of drops each. Both recorded every revocation. Three drops with no inode left then succeeded,
  and after a retirement and a recovery none was back, and a revoked key was still refused.
- By reading, the scrub and `--delete-leftovers` never look at spares, and no spare's name parses as a record. A stand-in is given up only after its record is synced, and a repeated question syncs a stand-in again. No power cut was tried.

The three changed checks are at least as strict as those that they replace, and reading found no way for a stall of the whole machine to fail them. The two process tests and `a_drop_that_no_worker_can_record_is_not_confirmed`
passed eleven times each on a loaded machine, and the chaos fault once. The outside audit [found nothing](audits.md#commit-64fe49b) in 15 rounds of full disks.
