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

Not yet made.
