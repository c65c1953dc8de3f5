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

Now every load and join waits for its manifest, and what makes room overtakes it (`cluster/log/room.rs`). Once a manifest has been refused and has waited for three seconds, workers witness the log in a round of another kind,
which records only the drops that clients have asked for. The leader then logs `DropsConfirmed`. From there no read shows those tables, their clients are answered, and their files are deleted, as are those of jobs that have failed or were cancelled.
That is one valid order, since the commit that waits has not been shown to anybody. A version that was only replaced is neither recorded nor deleted. The manifest is tried again four times a second.

Room that is set aside beforehand was not chosen, because a manifest has no small bound, and other writers can take the room in the moment when it is given up.

`a_commit_waits_for_room_for_its_manifest_and_a_drop_or_a_cancel_can_make_that_room` is a scripted test, with and without a replacement and a new leader. `a_new_table_that_commits_while_every_disk_is_full_is_recovered` used to be an expected failure.
The simulator's oracle takes a table as gone once `DropsConfirmed` covers its drop. This fix has had no independent review yet.

It costs availability. While no disk has room for a manifest, that job and later ones exit with 3 after their stall timeouts, and so does a `cancel`, although it frees its room. If a majority of the coordinators restarts in that time,
the new leader cannot tell which tables were confirmed, so `drop` cannot look one up, and a little room must be made on one worker by hand. The log has one new command.

## What is still open

An attach is still confirmed once every worker has refused its manifest. It needs no room otherwise, so it can begin on disks that have long been full, and to wait would then stop every other job.
The table has no data of its own, and can be attached again. Its manifest is stored within 30 s of there being room. `a_table_that_is_attached_while_every_disk_is_full_is_recovered` is expected to fail.
A cluster that lives for one job does not wait either, since it is never recovered.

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
