# N4. A cluster that loses most of its workers at once stops

It came with [the fix of L1](bug-l1-empty-disks-vote.md). Reads and a restart of all processes are fixed. Two waits remain, and cannot be removed safely.

## How it showed

The audit's round `one_rack_left` killed six workers of eight at once (seed 270302). For the 112 s until they returned, a `load --copies-across machines` exited with 3,
and `tables`, `job` and `export` exited with 1. That breaks P37, P89 and P91. A cluster of up to five workers also needed every one of them after all of its processes had restarted.
Nothing was lost, and no answer was wrong.

## The cause

A commit needs two fifths of the witnesses, and so does a change that would make the set smaller. Every reply waited for the latest commit,
whether it showed that commit or not. And a worker that had restarted could not tell its disk from an old copy, so it counted for less.

## The fix

**Reads leave out what is unconfirmed.** No client hears of a decision until a `Witnessed` entry is logged, so until then the catalog without it is a true answer.
Every replica notes what each unconfirmed commit or drop displaced (`catalog/src/unconfirmed.rs`). Once the witnesses are 3 s overdue, the leader answers `tables`, `job`, `jobs`, `export` and the workers' questions about readers from that.
New jobs are not acknowledged: when they were, the audit found files of forgotten jobs left on the workers. Of the reads, only the outcomes of that job and of those that end after it stay unknown, and their clients exit with 3 and name the workers. `Witnessed` used to be left out if a later decision was already waiting, and now is not.
The notes are in no snapshot, and a new era discards them, because it may have lost a `Witnessed`. Reads then wait as before, but an era begins only with enough witnesses present.

**With fewer than two workers left for 3 s, nothing is decided without witnesses.** An attach, or a join into object storage, waits before its commit and fails with exit code 1 when its stall timeout ends. A drop is refused.

The first attempt did that whenever the witnesses were away, and told of every failure. The audit's round `few_witnesses` (seed 270302) then showed a cancelled job that coordinators on old disks forgot, and that ran again and committed.
A failure without witnesses is no safer than a commit without them. So behind an unconfirmed commit it is told only where a job must be able to fail, for lack of workers. With no such commit it is told as before.

**The wait for a majority is bounded.** A worker that was heard but heard nothing held up every reply for as long as that lasted, even with two fifths in hand. It now gets 5 s.

### A restart that is no reboot

A worker notes its position in `/dev/shm`, with the id of the boot, before it tells the leader that it is synced. A later process at that address that finds at least as much on its disk
knows that the disk is not old, and vouches like a process that ran on. So all processes may restart while one worker of three, four or five stays away. A note that is missing or ahead of the disk changes nothing.
The note would mislead if the address had served on another machine, and had come back with an old disk. So would a process that had been paused for all that time, which has always been believed.

The inode or the birth time of a file would tell a copy from its original, even after a reboot. They were not used, because a snapshot of a volume keeps both.

## Why the rest cannot be fixed

The promise is that a commit survives although every coordinator returns on an old disk, beside one worker on an old disk, while any nodes are away. Take any rule that keeps it.

**If the workers in a set A can confirm a commit after all others have gone at once, then no restart can go on without A.** Compare two histories. In the first, everything stops at time t, and all but A return.
In the second, the workers outside A stop at t, and the coordinators' disks are backed up. A and the coordinators confirm a commit, in any number of steps. Then they stop, the backups are restored, and all but A return.
Every node that runs has the same disk in both, and hears the same. So a rule that goes on in the first forgets the commit in the second.

That covers shrinking the set by further steps, counting coordinators as witnesses, and using the holders of the result, since all of those leave traces only on A and on the coordinators.
If any two of 400 workers could commit, every restart would need 399. So the wait can be moved from commits to restarts, and not removed. Two fifths lets two workers of five commit, and 400 restart without 158.

**If two workers a and b can confirm a commit, then a restart after a power loss cannot go on without b.** Let a's disk be backed up at t too, and restored with the coordinators'. With b away, this again looks like a power loss at t,
and no memory is left to tell. In a cluster of three to five, any two workers must be able to finish a join, so each worker is such a b.

## The tests

- In `leader/tests/scripted/witnesses.rs`: one worker that is left, reads and jobs behind an unconfirmed commit under two leaders, a commit that is confirmed while a later one waits, and a worker that hears nothing.
- In `cli/tests/binary/returning.rs`: `tables_are_read_while_too_few_workers_are_left_to_confirm_a_commit` and `every_process_restarts_and_one_worker_stays_away`.
- Expected to fail, in the same file: `two_workers_go_on_when_all_others_die_at_once` and `every_machine_reboots_and_one_worker_stays_away`.

Two tests changed. One in `disks.rs` demanded that `tables` fail behind an unconfirmed commit. It now demands that of `job`, and that `tables` leave the table out. The test of a drop now asks again after `retire --force`, since a refused drop is not logged.

The simulator used to take a table to change when its commit was logged. It now takes it to change when `Witnessed` is logged, and so rejects a reply that shows a version any earlier. While over three fifths of the witnesses are out of use,
it accepts the failure of a join into object storage, and with fewer than two workers that of any job or drop. In seed 803017453 a load was never told that it could begin, which the oracle now accepts behind an unconfirmed commit, and 403012122 had a worker that heard nothing. In 803010219 one of two machines was retiring, and the oracle now allows that such a machine takes no copy. All three pass.

## What it cost

- **Availability.** A job that has one worker and too few witnesses for longer than its stall timeout fails, where it used to commit once they returned.
- **Copies of a position.** A commit that a majority of the workers cannot record within 5 s is confirmed with two fifths, which is all that safety rests on.
- **Speed and memory.** Commits that overlap may take one more entry in the log. Each replica holds the list of files of a replaced table until the replacement is confirmed. A worker writes 128 bytes to memory for each position.
- **Formats and protocol.** None changed. A worker has one small file outside `--data`, and a machine keeps about 2,000 of them at most.

## The attempt to break it

Not yet made.
