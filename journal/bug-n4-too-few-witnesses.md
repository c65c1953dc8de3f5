# N4. A cluster that loses most of its workers at once stops

It came with [the fix of L1](bug-l1-empty-disks-vote.md). Reads are fixed. Two waits remain, and cannot be removed safely.

## How it showed

The audit's round `one_rack_left` killed six workers of eight at once (seed 270302). For the 112 s until they returned, a `load --copies-across machines` exited with 3,
and `tables`, `job` and `export` exited with 1. That breaks P37, P89 and P91. A cluster of up to five workers also needed every one of them after all of its processes had restarted, as it still does.
Nothing was lost, and no answer was wrong.

## The cause

A commit needs two fifths of the witnesses, and so does a change that would make the set smaller. Every reply waited for the latest commit,
whether it showed that commit or not. And a worker that had restarted could not tell its disk from an old copy, so it counted for less.

## The fix

**Reads leave out what is unconfirmed.** No client hears of a decision until a `Witnessed` entry is logged, so until then the catalog without it is a true answer.
Every replica notes what each unconfirmed commit or drop displaced (`catalog/src/unconfirmed.rs`). Once the witnesses are 3 s overdue, the leader answers `tables`, `job`, `jobs`, `export` and the workers' questions about readers from that.
New jobs are not acknowledged: when they were, the audit found files of forgotten jobs left on the workers. The outcomes of that job and of those that end after it stay unknown, and their clients exit with 3 and name the workers. If a job failed just before that decision and no worker was asked to witness it, `jobs` and the outcomes of failed jobs wait too. `Witnessed` used to be left out if a later decision was already waiting, and now is not.
The notes are in no snapshot, and a new era discards them, because it may have lost a `Witnessed`. Reads then wait as before, but an era begins only with enough witnesses present.

**With fewer than two workers left for 3 s, nothing is decided without witnesses.** An attach, or a join into object storage, waits before its commit and fails with exit code 1 when its stall timeout ends. A drop is refused.

The first attempt did that whenever the witnesses were away, and told of every failure. The audit's round `few_witnesses` (seed 270302) then showed a cancelled job that coordinators on old disks forgot, and that ran again and committed.
A failure without witnesses is no safer than a commit without them. So behind an unconfirmed commit it is not told. With no such commit it is told as before.

**The wait for a majority is bounded.** A worker that was heard but heard nothing held up every reply for as long as that lasted, even with two fifths in hand. It now gets 5 s.

### A note in the machine's memory, which was taken out

For a time a worker also noted its position in `/dev/shm`, and a later process that found as much on its disk vouched like one that had run on. All processes could then restart while one worker of three, four or five stayed away.
The note is stale once another machine has served at that address, and [a confirmed commit was lost that way](#the-attempt-to-break-it).

The inode or the birth time of a file would tell a copy from its original. They were not used, because a snapshot of a volume keeps both.

## Why the rest cannot be fixed

The promise is that a commit survives although every coordinator returns on an old disk, beside one worker on an old disk, while any nodes are away. Take any rule that keeps it.

**If the workers in a set A can confirm a commit after all others have gone at once, then no restart can go on without A.** Compare two histories. In the first, everything stops at time t, and all but A return.
In the second, the workers outside A stop at t, and the coordinators' disks are backed up. A and the coordinators confirm a commit, in any number of steps. Then they stop, the backups are restored, and all but A return.
Every node that runs has the same disk in both, and hears the same. So a rule that goes on in the first forgets the commit in the second.

That covers shrinking the set by further steps, counting coordinators as witnesses, and using the holders of the result, since all of those leave traces only on A and on the coordinators.
If any two of 400 workers could commit, every restart would need 399. So the wait can be moved from commits to restarts, and not removed. Two fifths lets two workers of five commit, and 400 restart without 158.

**If two workers a and b can confirm a commit, then a restart after a power loss cannot go on without b.** Let a's disk be backed up at t too, and restored with the coordinators'. With b away, this again looks like a power loss at t,
and no memory is left to tell. A restart of the processes alone is no better: a may have confirmed the commit from another machine, with a copy of its disk, which to the leader looks like a reboot.
In a cluster of three to five, any two workers must be able to finish a join, so each worker is such a b.

## The tests

- In `leader/tests/scripted/witnesses.rs`: one worker that is left, reads and jobs behind an unconfirmed commit under two leaders, a commit that is confirmed while a later one waits, and a worker that hears nothing.
- In `cli/tests/binary/returning.rs`: `tables_are_read_while_too_few_workers_are_left_to_confirm_a_commit`.
- Expected to fail, in the same file: `two_workers_go_on_when_all_others_die_at_once` and `every_process_restarts_and_one_worker_stays_away`.

Two tests changed. One in `disks.rs` demanded that `tables` fail behind an unconfirmed commit. It now demands that of `job`, and that `tables` leave the table out. The test of a drop now asks again after `retire --force`, since a refused drop is not logged.

The simulator used to take a table to change when its commit was logged. It now takes it to change when `Witnessed` is logged, and so rejects a reply that shows a version any earlier. While over three fifths of the witnesses are out of use and a decision waits for them,
it accepts the failure of a join into object storage, and with fewer than two workers that of any job or drop. In seed 803017453 a load was never told that it could begin, which the oracle now accepts behind an unconfirmed commit, and 403012122 had a worker that heard nothing. In 803010219 one of two machines was retiring, and the oracle now allows that such a machine takes no copy. All three pass.

## What it cost

- **Availability.** A job that has one worker and too few witnesses for longer than its stall timeout fails, where it used to commit once they returned.
- **Copies of a position.** A commit that a majority of the workers cannot record within 5 s is confirmed with two fifths, which is all that safety rests on.
- **Speed and memory.** Commits that overlap may take one more entry in the log. Each replica holds the list of files of a replaced table until the replacement is confirmed.
- **Formats and protocol.** None changed.

## The attempt to break it

An independent review found two faults with real processes, and two more by reading. All four are fixed.

**The note in `/dev/shm` lost a confirmed commit, with only one worker on an old disk.** Of three workers, the third was away, and a standby with its own `/dev/shm` and an empty disk took the address of the first. It confirmed a load with the second.
Then the coordinators returned on their backups, beside the first machine and the third worker. `tables` exited with 0 and lacked the table, where 659d62f waits for the second worker. Nothing that those nodes can see differs from a harmless restart, so the note was taken out.
`every_process_restarts_and_one_worker_stays_away` now demands the wait. A process that runs on while another machine serves at its address was still believed, as it was before. That case was run later, and is [bug N6](bug-n6-a-standby-and-a-sleeper.md).

**A cancelled job committed.** With one worker left behind an unconfirmed commit, `cancel` exited with 0 and said that nothing was published, but no worker had been asked to witness that. The coordinators returned on backups from just before, with every worker
on its intact disk, and the job committed. 659d62f exits with 3 there, and so does this code now. The test `behind_an_unconfirmed_commit_no_later_failure_is_told` used to demand the failure.

**A failure from just before the commit was told too early,** both while its witnesses were only slow, and when the round that the commit held up had begun before the failure. Each has a scripted test.

Reading found no stale answer: a reply that shows a commit waits for `Witnessed` to be logged, a new era discards the notes, the displaced files are deleted only after that entry, and a worker does not keep an approval that it had to ask for.
The limit of 5 s leaves the two fifths and the minimum of two workers alone. Both arguments of impossibility hold, given that the coordinators may all be on old disks.

**The changed tests.** The two process tests are as strict as before. The simulator's new time for a table's change was sound only if no client hears of the change earlier, which nothing checked. It now rejects a job that is reported committed,
a drop that is acknowledged, and a deletion of the displaced version, if any of them comes before `Witnessed`. Two excuses were narrowed: a join into object storage is excused only while a decision waits for its witnesses, and a load only if it has uploaded nothing.
The excuses for a retiring machine and for fewer than two workers match the guarantees, and were kept.

**The runs.** With these checks 37,000 seeds passed, and a leader that replied before `Witnessed` was logged failed 5 of 100. Before these four fixes, the audit played `few_witnesses`, `old_machines`, `blackout` and `one_machine`
with seeds 280201 and 280202, for 56 rounds and 17,173 requests, and found no violation and no leftover file. After them, seed 280203 played three rounds. It broke P89 and P91 in `one_rack_left`, which is what stays open of N4.
It also reported P22 for a repeat that was refused because its table had been dropped and made again. P108 demands that refusal, and the check objected only because no client had yet been told of the commit. The check was [mended later](../docs/development/audit.md).

A second review read these repairs and their changed tests, and ran no case of its own against them. The tests of the note went with the note, the test of a restart now demands the safe wait, and the oracle only became stricter.
It found that `jobs` waited needlessly [behind a replacement that has no manifest yet](bug-new-a-replaced-table-vanishes.md#the-attempt-to-break-it).
