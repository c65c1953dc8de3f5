# A7. A join that could not finish failed late

## How it showed

With one of two workers dead, a join with a stall timeout of 8 s was still running after 120 s. The other worker was writing a large result that could never get its second copy.
In the simulator, two joins with a stall timeout of 20 s failed over 400 s after they had lost their second machine, or the only holder of a table. Seed 803001632 failed too late for the same reason.

## The cause

Every scan, fetch and join that advanced restarted the timer, although the leader knew that no segment could come of it.

## The fix

A second timer runs while the join is sure not to finish with the live workers (`leader/src/join/stall_detector.rs`). Only an accepted segment, or a further copy of one, restarts it.
So such a join fails one stall timeout after the loss was noticed, or after its last accepted segment. The first join above now fails after 9 s.

A join is sure not to finish if the live workers are too few for its copies, or if it needs a split that has no live holder. That a holder is gone does not prove the need, since open tasks may
have fetched its rows already. The split is needed if it was never scanned, or if some of its cells have no task on a live worker.

## The tests

`a_join_that_lacks_workers_fails_after_one_stall_timeout_whatever_else_it_could_do` plays both scripts, and demands the failure 20 to 25 s after the loss. It fails without the second timer.
`a_join_goes_on_without_input_that_it_needs_no_more` guards the other side. Both are in `testing/simulator/tests/regressions.rs`.

## The cost

A join used to outlast a long outage of a worker that it needs, if it happened to have other work for that long. Now the outage must be shorter than `--stall-timeout`.

Two workers were paused in turn for 7 s, under a stall timeout of 12 s. One of 19 such runs failed, and named the first worker as not heard from. Its logs were not kept, so we do not know why that worker stayed
silent after its pause. Since then, a silent worker whose peers still get bytes from it does not count as absent.

## Full disks, hung workers and cuts

A worker whose disk is full is live, so the second timer did not run. With the second of two disks full, a join failed after 422 s on a stall timeout of 20 s.
The leader learned of the fault only when work failed there, and of its end only when work succeeded. Either could take longer than the stall timeout.

Now it asks (`leader/src/join/probes.rs`). Whenever a join has had no segment accepted for a fifth of its stall timeout, each worker writes and syncs 4 KiB. One that seems cut
from every possible partner, of up to 16, also dials them. A worker that finds something wrong is asked again every second. The second timer runs while the answers leave no two
workers that could store a segment. A worker all of whose threads hang counts as unable too. A copy that is on its way to a sound worker restarts the timer, since it may be the last.

That join now fails 24 s after the disk has filled. Seeds 703020377, 803009146 and 1003019079 pass. These tests fail without the fix:
`a_join_whose_second_disk_is_full_fails_after_one_stall_timeout`, `a_join_whose_two_workers_are_cut_fails_one_stall_timeout_after_a_transfer_has_shown_that`, and, on real workers,
`a_join_that_must_spill_names_full_disks_and_is_exact_once_enough_have_room`. The other side is guarded by `a_join_outlasts_a_disk_that_is_full_for_less_than_its_stall_timeout` and
`a_full_disk_may_take_longer_than_the_stall_timeout_to_hand_over_the_last_segment`. The real worker's dialling has no test.

It costs a new question in the protocol, and a small synced write on each worker five times in a stall timeout during a long scan. A disk that the join needs must now
get room within `--stall-timeout`, even if the join had other work for longer.

## Thirty stall timeouts for a silent worker

A worker that took no step and reported no fault was given 30 stall timeouts in an attach, 5 in a listing and 10 in a merge, in case it was waiting for a thread.
Now the worker says so: a question that waits for a thread, or for the memory of uploads, takes a step in each heartbeat in which other work there has advanced (`worker/src/waits.rs`).
Each part of a long answer is a step too, as is the trial of a suspect file. The three multiples are gone, and so is the heartbeat's list of silent questions, which changes the protocol.

`an_attach_waits_for_an_input_that_answers_and_leaves_out_a_hung_one_only_if_it_has_copies` demanded patience for a worker that said nothing at all. It now demands it for one that takes steps,
and a failure for one that does not. `an_attach_waits_for_a_thread_behind_a_scan_that_advances` guards the wait on real workers.
The cost is that work which shows no steps, such as a library's decoding of one large file of a table's log, must end within one stall timeout.

## A holder that no peer can reach

When no peer could connect to the only holder of a file, that worker still scanned and joined its own rows, which could never leave it. With a stall timeout of 20 s, the join failed 182 s after the cut.

The probes now cover this. The only holder of a file is dialled by one peer, and by all once that has failed. The second timer runs while every peer fails, no peer has had a byte from it for 4 s,
and the join is sure to need one of its splits. That join now fails 28 s after the cut, and the error names the holder. The test is `a_join_whose_only_holder_no_peer_can_reach_fails_after_one_stall_timeout`,
and `a_join_outlasts_a_short_cut_of_its_only_holder_and_any_cut_of_one_peer` guards the other side. Both are in the simulator.

It costs one connection to each such holder in each round of probes, and about 16 a second once one has failed. The holder must be back within `--stall-timeout`, even if the join had other work for longer. No format or message changes.

## A result for object storage

Such a join was never probed, because a disk may be full only until an upload has ended. With both of two disks full and a stall timeout of 20 s, it failed after about 300 s.

Now its disks are probed too, though no peer is dialled. A segment is written to the disk before it is uploaded, so only a task that was fetched before the disk was found full can be on its way.
The second timer runs while every worker's disk is full or failing, and no worker has such a task. That join now fails 24 s after the disks have filled, and the error names them.

The test is `a_join_into_object_storage_that_finds_every_disk_full_fails_after_one_stall_timeout`, which was an expected failure.
`a_join_into_object_storage_outlasts_disks_that_are_full_for_less_than_its_stall_timeout` guards the other side. Both are in the simulator. In one run on three real workers with full disks, the join failed after about its stall timeout of 10 s and named them.

It costs these joins the small synced writes of the probes. One disk must get room within `--stall-timeout`, even if the join had other work for longer. No format or message changes.
An independent review [did not break this fix](#the-attempt-to-break-it).

## What is still open

A join still does what it can first, with each piece of that work counted at most four times, in these cases:

- The only holder of a file has a full disk, and no other worker can [take the file](full-disks.md). Each smaller pass might fit its memory, and is tried.
  No rule was found that would be safe, since only a scan shows whether a smaller pass fits, and a join that can finish so must not be failed.
- A disk takes 4 KiB, but no segment.
- Every cell of a lost split is with a task that has yet to fetch it.
- Some workers can write and connect, but cuts, full disks or hung threads leave none that has both the input and a partner. Of 2,000 random scripts with up to seven lasting faults, 43 failed after more than three stall timeouts, the latest after 14.

None of these has a test. The simulator's disks are either full or not.

## The attempt to break it

Another engineer only read the change, and looked for a join that could finish and that the second timer fails. The timer is dropped as soon as the workers are back,
so short outages do not add up, and a new leader starts it afresh. No attack was run on real processes.

A second review attacked the probes and the removal of the three multiples, through the real binary.

**It broke the listing.** A store answered every request after about 3.5 s, under a stall timeout of 6 s. Attaches of plain Parquet and of Delta failed, which had both passed with the multiples.
A join into that store failed with or without them. A table is opened by several requests in a row that find nothing, and an absent object or an empty listing was no step.
Now each answer of a store over HTTP, of a shared folder and of an Iceberg catalog is a step, unless it is a failure or may hide one. All three jobs then pass, and the test is
`an_answer_that_finds_nothing_is_a_step_and_a_failure_is_none`. Only S3 was run slowly, and an absent object in HDFS can still be no step.
A merge now also takes steps while it checks the pieces that it has downloaded, which was found by reading and has no test. A job whose store answers some requests and fails the rest can fail later than before.

**It did not break the rest.** An attach of one large file took 42 s under a stall timeout of 3 s, with each read slowed, and another passed with its threads throttled.
A join whose syncs of scratch files each took 7 s committed in 153 s, under a stall timeout of 20 s. It took 145 s before the probes. The dialling of peers was only read.

The changed test of an attach is as strict. It demanded patience for a worker that takes no step, which was the bug, and now demands a failure.

A third review tried to fail a healthy join by a passing cut of its only holder, and could not. All of 400 random scripts committed, each with up to five cuts of up to three fifths of the stall timeout.
On real processes with a stall timeout of 20 s, connections to the holder were refused for 8, 13 and 17 s, and each result was exact. With a lasting cut, the join failed after 20 s and named the holder.
A doomed join that borrowed another's progress at a hung disk was [fixed too](bug-f1-healthy-joins-failed-as-stuck.md#the-seeds-that-were-left).

A fourth review attacked the probes of a join into object storage, and did not break them. By reading, no such join can do without a disk: every task begins by making a file in the folder that the probe tries, even if its result is empty.
On real processes, with a stall timeout of 15 s:

- The only worker's disk filled during a slow upload, and stayed full for 33 s. The join committed after 41 s, and was exact.
- All three disks were full or failing for the first 9 s, once under each placement. Each result was exact.
- The only coordinator was restarted during that slow upload, so the task had to be done again on the full disk. The join failed one stall timeout later and named the disk, which is right.

In the simulator, 1,500 such joins had every disk full or failing for up to three fifths of the stall timeout, some with a new leader or a new session meanwhile. Fourteen failed, and none of those errors named every worker as unable to write, as one from this timer would.
They are [an open part of F1](bug-f1-healthy-joins-failed-as-stuck.md#long-work-that-fails-once). A disk that is slow but has room was not tried. By reading: a late answer leaves the earlier finding as it was, and is no fault. The changed test was an expected failure, and is now stricter.
