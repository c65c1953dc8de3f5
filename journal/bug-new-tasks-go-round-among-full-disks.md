# Tasks went round among full disks while a worker with room was idle

This bug has no number. It is a sibling of [F1](bug-f1-healthy-joins-failed-as-stuck.md), and random scripts in the simulator found it.

## How it showed

Several workers had full disks, and enough others had room. The join was failed as stuck all the same, also with a stall timeout of 120 s.
Of 1,200 scripts with three to six workers, some of whose disks were full or failing for good, 82 failed. All but seven of those had `--placement even` or `weighted`, and most wrote to object storage.

## The cause

A worker at which a task fails gets no work for at most 8 s, and is then tried again. With several such workers, one is nearly always ready.
Under `even` and `weighted`, a worker with room took no more once it had had its share, so the last tasks went round among the full ones for ever.
Under any placement, a full worker could also be offered each task first, for being faster or for having the lower number.

## The fix

A worker *keeps failing* if its disk was full when it last tried to store something, or if its failures have raised its pause to 4 s (`scheduler/src/fleet/mod.rs`).
Such a worker is offered a task last. While there is one, the others may pass their shares (`scheduler/src/assigner.rs`). It is still tried, so that its recovery is seen.

Of the same 1,200 scripts, 15 now fail. Four of those were read. In two, the only holder of a file cannot read its disk, so the failure is right. The other two are described below.

## The test

`tasks_do_not_go_round_among_full_disks_while_a_worker_with_room_is_idle`, in `testing/simulator/tests/regressions.rs`, plays one script for each cause. Both fail without the fix.
With it, 14,000 fresh seeds ran, from 43,000,000 past the first of each family, and none failed.

## The cost

Shares under `even` and `weighted` are no longer exact while a worker keeps failing. No format or message changes.

## What is still open

Where the only workers with room have links fifty times slower than the full ones, tasks still go to the full ones, and some are taken back from the slow ones. The join crawls, and can be failed as stuck.
`a_join_ends_though_only_very_slow_workers_have_room` is expected to fail.

## The attempt to break it

An independent review lost or doubled no row, and found no worker shunned for good: being offered a task last bars nobody, and one stored segment ends it.
On four real workers under `--placement even`, joins into object storage were exact with one disk with room, with one that got room after 8 s, with a different one, and then with all four.
A search of the tests that use `even` or `weighted` found none on real processes that demands exact shares. The fix changed no existing test.

**It found the fix incomplete.** In 800 random scripts, most disks were full for good, and the only others were full for up to 40 s. Seven joins were failed as stuck, with a stall timeout of 120 s.
A worker whose disk had room again still counted as failing, since only a stored segment cleared it. So it waited its turn among the full ones, at each of which a task took 20 s to fail, or it could not pass its share.

The leader's [probes](bug-a7-a-doomed-join-fails-late.md#full-disks-hung-workers-and-cuts) already knew which disks had room, and now the scheduler is told. A worker whose last probe failed is offered a task after all others, and while there is one, the others may pass their shares.
The next probe that succeeds ends that, as does a stored segment. No format or message changes. `a_task_goes_to_a_disk_that_has_room_again_before_those_that_are_still_full` plays one script for each cause, and both fail without this.

One of the 800 still fails. Its one task takes over 30 s and was lost three times, which is [an open part of F1](bug-f1-healthy-joins-failed-as-stuck.md#long-work-that-fails-once).
Another 1,000 scripts had full, failing or hung disks and cut ports, and were played with and without this change. The same eight failed, which were not read, and none took 1.5 times as long.

A second independent review did not break that change. By reading, a failed probe only changes the order of offers and lets others pass their shares, so it bars no worker, and a new session clears it.
The mark can outlast its join, until the worker next stores something or is probed. Until then the shares of `even` and `weighted` are not exact. Both new scripts were played with 40 other timings each, and all 80 joins reached their commit.
