# N6. A worker that slept while a standby had its address vouches for an old log

**It is fixed for workers, and for a coordinator that was replaced while a majority ran. [A part is open](#what-is-still-open).** An independent audit found it while it compared the guarantees with their earlier text. [The review of N4](bug-n4-too-few-witnesses.md#the-attempt-to-break-it) had named the case, and had not run it.

## How it showed

Of three workers, the first and the third are paused, and the coordinators' disks are backed up. A standby takes the address of the first, with an empty disk or a copy of the old one, and confirms a load with the second.
Then the coordinators return on their backups, and the two sleepers wake, while the standby and the second worker are down. `tables` exits with 0 and lacks the table. That breaks P19, P28 and P32.
One witness of the load has an intact disk, so this is none of [the three cases](../docs/guarantees.md#nodes-that-return-with-old-or-empty-disks) that the guarantees except.

The cluster does not stop when the second worker returns. In the one run that went on from there, its file was still there after 100 s, `status` said to run `recover`, and that brought the table back.

## The cause

A founding takes one more voucher if some have restarted, since a disk may be old. A process that has run on is believed to know all that its address has witnessed, which is false once another process has served there.
When the first worker was restarted in place of being woken, the coordinators waited for the second, in both of two runs.

## Why something had to wait

Take workers A, B and C. In one history, A and C stop at once, A comes back, and it confirms a commit with B. In another, B stops just as the coordinators restart, and A and C, which ran on, vouch for their log.
Both are harmless, and both went on. The bug is the two joined: a standby plays A in the first, and the sleeper plays A in the second. Nobody in either half can see the other, so one of the two must wait,
unless the A that comes back can prove that the A before it has ended.

Making the second wait is the smaller change. But a cluster of up to five workers would then need all of them whenever a majority of the coordinators restarts, and a machine often takes a coordinator and a worker down together.
So the first waits, and only when there is no such proof.

## The fix

**A place is the proof.** A worker's *place* is a digest of the kernel's boot id, the network namespace and the socket address that it listens on. The kernel gives that socket to one process at a time, so a worker that
restarts in the same place, with any disk, proves that those before it have ended. It counts as it always did. A standby, a cloned machine, a new container and a rebooted machine are in another place. The place is the upper half of the incarnation.

**A move is confirmed like a change of the witnesses.** When a witness enrols from another place, the catalog notes that it has *moved* (`Moves` in `model/src/witnesses.rs`). The leader begins a change of the set, even if the members stay the same,
and the entry that ends it clears the moves from before it began. That takes one round of syncs.

- A commit or a change that a moved witness records takes one more witness, if the set has one more.
- A worker vouches from memory only in the place that the log has for it, and only if that log has no unconfirmed move of it. Otherwise it vouches like one that has restarted.

This is the reverse of [the note in `/dev/shm`](bug-n4-too-few-witnesses.md#a-note-in-the-machines-memory-which-was-taken-out), which let a restarted worker vouch for more. No rule here accepts anything that was refused before.

## Why it is safe

Let a set have n members and the write quorum w. Call a witness *stale* if it vouches although its address has recorded something later. It is on an old disk, or it has slept. The promise allows for one.

Take a log that lacks a confirmed commit, and the first confirmed commit or change that it lacks. That log's own set recorded it. The writers were either w members that had not moved, or w + 1 members.
The vouchers are either n - w + 1 processes that ran on in their confirmed places, or n - w + 2 of any kind.

- If either side has its extra member, the two share two addresses. At most one is stale, and the other objects.
- If neither has, they share one address. The writer there had not moved, so its place had been confirmed earlier, by a change that the log therefore has. The voucher's place is confirmed in that log, so every later leader knew of it too,
  and leaving it would have been a move. So both are in one place. The voucher is the writer itself, or a later process to which a leader has given a position since. Either objects.

A set of one has no extra member, and a set of one or two is always heard in full. A loss there is the second of the three excepted cases, as before.

The place must be confirmed on the vouchers' side too. An old log may end in the enrolment of a standby that no later leader knew of, and that standby would then be the sleeper.

## Its siblings

- **A sleeper from before the log.** The standby's move was confirmed long ago, and the sleeper vouched from memory all the same. The second rule above ends that.
- **A sleeper that wakes while the standby is up.** A coordinator kept the last report from each address, so the sleeper's could replace the standby's objection. A report from another place no longer replaces a later position. This was found by reading.
- **A cloned disk** is in another place, and is a standby like any other.
- **A sleeper whose id was taken.** An id is free only after its worker has left the set, and a log knows its witnesses by the addresses of its own roster. Reading found nothing to fix.
- **A coordinator that slept while a standby had its vote.** This lost a confirmed table with no old disk at all. The standby and a second coordinator confirmed a load and died. The sleeper and the third, which had missed the load,
  both backed their log from memory, and founded an era without asking any worker. A process now backs a log from memory only if one of its Raft ids is among that log's voters, or its next voters if they are changing.
  Those that do so are then the very processes of which a commit, or the next change of the voters, needed a majority. Any other process must hear the workers vouch.
  At first it had to be in both sets, which shut out a newcomer whose leader died in the middle of the change. `one_coordinator_votes_again_whatever_its_disk_holds_even_without_workers` then failed 4 runs of 140, and none of 160 since.
- **A majority of the coordinators that slept while a standby helped to found an era.** They woke as a majority of the old era, elected a leader, and answered `tables` from the old state although every worker called with a later position.
  A coordinator now leaves its era once so many witnesses show a later one that the rest could confirm nothing, and it then backs no log from memory. Leaving is always safe.

## What is still open

**That sleeping majority answers from the old state until the workers have called it,** which they do about once a second if they can. The case `coordinators_that_slept_while_a_standby_founded_an_era_do_not_answer_from_the_old_one` keeps them away, and is expected to fail.
By reading, workers that never saw the later era could also confirm commits for it, and a coordinator of the later era that returns meanwhile gives up its log, so that it takes `recover` to go on.
The sleepers cannot tell this from a pause in which nothing happened, so the founding would have to wait. Places for coordinators would do that, but then two coordinators of three could not go on when one of them has rebooted. That was not built.

Three more were found by reading, and were not run.

- **A machine that is resumed from a snapshot of its memory** has the same place and the same Raft ids, and has forgotten what it recorded. Every rule here, and Raft itself, takes it that memory does not go back.
- **A worker that was given up with `retire --force` while it only slept** counts as having recorded everything, on the operator's word that it is gone for good. If it wakes beside coordinators on old disks, it can vouch for them.
- **A coordinator that fell asleep while it waited to found an era** still has the workers' reports from before, and would back a log with them after a standby has had its seat.

Two workers that wake after standbys have had both addresses are two witnesses on old disks, which is the first excepted case.

## The tests

- The quorum model now moves addresses between two places, and wakes sleepers in either. It finds no loss with the rule, and finds one if a standby counts in full, as it did, if a sleeper vouches from any place, or if a change clears a move that came after it began.
  Its old logs are prefixes of the true one, so it does not cover the enrolment that no later leader knew of. It has no coordinator that sleeps.
- Three tests in `leader/tests/scripted/witnesses.rs`: a restart in place confirms with one other worker, a standby does not under either of two leaders, and it does once its move is witnessed.
- Unit tests of the counts, of the reports from two places, of a coordinator that has lost its vote, and of an era that has been replaced. `catalog/tests/moves.rs` reads a snapshot that has no moves.
- Four cases under N6 in `testing/cases/bugs.txt` hold. The first used to demand that the load with the standby succeed. It now also accepts that the load waits and names the paused worker,
  and then demands that it is confirmed once that worker is back. Its check for the table is unchanged.

The simulator's workers always restart in their places.

## What it cost

- **Availability.** If a worker is rebooted or replaced just as others go, and exactly two fifths of the set are left with it, commits wait for one more. Of three workers, that is one that reboots and one that dies within a second of it.
  The error names the absent ones, and `retire --force` goes on without them. A restart of the process alone costs nothing, with the same disk or an empty one. Where `/proc` does not name the boot and the namespace, every restart is a move.
  A majority of the coordinators that restarts before a move is confirmed needs one more voucher. A coordinator that ran on, but is not a voter of the best log, needs the workers to vouch.
- **Speed.** A move takes two entries and one round of syncs.
- **Formats.** The catalog's snapshot ends in one more field, and one without it is read as having no moves. An incarnation has 32 random bits in place of 64, and two places are mistaken for one once in four billion times.
- **Protocol.** A waiting coordinator's report has the places, the voters and its earlier ids.

## The attempt to break it

Not yet made.
