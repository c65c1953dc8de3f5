# Defect 18: a commit on full disks was forgotten

## How it showed

With every worker's disk full, an attach was confirmed. Two coordinators then came back from older disks, and the table was gone.

## What caused it

Each worker that failed to record the commit lowered the number that had to, down to none.

## The fix

A worker's record is the name of an empty file, which a full disk can still change: see [Witnesses that fail](witnesses-that-fail.md). Since
[L1](bug-l1-empty-disks-vote.md), the number comes from a logged set of witnesses, and no failure lowers it.

## The tests

`a_commit_on_full_disks_survives_coordinators_that_return_from_old_disks` and
`a_commit_that_too_few_disks_can_witness_is_not_confirmed_until_they_can`, in `cli/tests/binary/disks.rs`. The chaos fault is `FullThenOldDisks`.

## What it cost

A commit takes one more log entry. With too few sound disks it is not confirmed, and its command exits with 3.
It has since come to need [room for its manifest](bug-new-a-replaced-table-vanishes.md#full-disks) on one disk too.

## The attempt to break it

The tests only imitate a full disk, so four workers got a real tmpfs each, filled to its last byte, and in a second run to its last inode too. The
attach was confirmed. After every node was killed, the two old coordinators formed no quorum, and clients named the one to start. With that one back,
the table was there.
