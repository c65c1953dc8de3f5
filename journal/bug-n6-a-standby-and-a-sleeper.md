# N6. A worker that slept while a standby had its address vouches for an old log

**It is open, and no fix has been tried.** An independent audit found it while it compared the guarantees with their earlier text. [The review of N4](bug-n4-too-few-witnesses.md#the-attempt-to-break-it) had named the case, and had not run it.

## How it showed

Of three workers, the first and the third are paused, and the coordinators' disks are backed up. A standby takes the address of the first, with an empty disk or a copy of the old one, and confirms a load with the second.
Then the coordinators return on their backups, and the two sleepers wake, while the standby and the second worker are down. `tables` exits with 0 and lacks the table. That breaks P19, P28 and P32.
One witness of the load has an intact disk, so this is none of [the three cases](../docs/guarantees.md#nodes-that-return-with-old-or-empty-disks) that the guarantees except.

The cluster does not stop when the second worker returns. In the one run that went on from there, its file was still there after 100 s, `status` said to run `recover`, and that brought the table back.

## The cause

A founding takes one more voucher if some have restarted, since a disk may be old. A process that has run on is believed to know all that its address has witnessed, which is false once another process has served there.
When the first worker was restarted in place of being woken, the coordinators waited for the second, in both of two runs.

## What is still open

A worker that has run on could count for no more than one that has restarted. That would make [N4](bug-n4-too-few-witnesses.md) worse: a cluster of up to five workers would need all of them whenever a majority of the coordinators restarts.
Or a new process at a known address could count as a witness only after a change of the set that the others have confirmed. Neither was built or model-checked.

## The test

The case `a_worker_that_slept_while_a_standby_had_its_address_does_not_vouch_for_an_old_log` is expected to fail. It showed the bug in ten runs of ten on 88e4eb9, and in one of one on 659d62f.

## The attempt to break it

Not yet made, since there is no fix.
