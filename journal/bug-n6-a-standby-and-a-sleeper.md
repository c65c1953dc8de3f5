# N6. A worker that slept while a standby had its address vouches for an old log

**It is fixed for workers, and for coordinators that are paused or cut apart. [A part is open](#what-is-still-open).** An independent audit found it while it compared the guarantees with their earlier text. [The review of N4](bug-n4-too-few-witnesses.md#the-attempt-to-break-it) had named the case, and had not run it.

## How it showed

Of three workers, the first and the third are paused, and the coordinators' disks are backed up. A standby takes the address of the first, with an empty disk or a copy of the old one, and confirms a load with the second.
Then the coordinators return on their backups, and the two sleepers wake, while the standby and the second worker are down. `tables` exits with 0 and lacks the table. That breaks P19, P28 and P32.
One witness of the load has an intact disk, so this is none of [the three cases](../docs/reference/guarantees.md#nodes-that-return-with-old-or-empty-disks) that the guarantees except.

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

## Coordinators that were out of touch

That sleeping majority still answered from the old state until the workers had called it. An audit that kept the workers away saw old tables, and a committed `--job-id` that ran again.

**Without a clock, one of two ordinary things would have to wait.** Of coordinators A, B and C, let A and C see B and the workers fall silent, and let B and a new A see C fall silent. Each half is harmless, and neither can see the other.
Either two coordinators of three could not go on once one of them has rebooted, or they could not even list tables or fail a job without most of the workers. So the fix is a lease, in `quorum/src/rules/touch.rs`.

- A node that has not heard a majority of its era for 4 s is *in doubt*. It does not lead, confirms nothing, and admits no newcomer, whose disk may hold the later era. An answer counts from the time of its question, since it may have waited in a socket.
- A bare majority founds an era only after the same nodes have been together for 5 s. If one of them is a standby, the sleepers are in doubt by then. More than a bare majority need not wait, since it leaves the old era too few.
- Only an answer ends a doubt: from a peer that has had none, from one more coordinator of the era than a majority, or from enough witnesses, as for a founding. The workers' reports from before, and from the first second, do not vouch.
- A doubt that lasts for 4 s beside a majority makes the node leave its era. A founding then names the nodes to start, and allows `recover`. In it, a process that was out of touch backs a log from memory only as one of more than a bare majority.
  This also covers a coordinator that fell asleep while it waited to found an era.

A failover raises no doubt, however long the election takes, since the survivors hear each other.

## Three gaps in the lease

**A lone coordinator** only listened for 2 s after a pause, and then answered from its old state. It is now a bare majority like any other. After a pause of over 4 s it answers nothing until the witnesses have vouched for it,
and if they have not within 4 s, it leaves its era, names them, and allows `recover`. A commit of the standby took two fifths of the witnesses, so no fewer than the rest and one more will do.

- A worker whose session outlasted the pause does not call again. It vouches by answering a heartbeat that was sent after the pause, since it ends a session when another leader welcomes it. So an ordinary pause costs no era and no session.
- A lone coordinator founds an era only 5 s after the first worker has called it, where it took 2 s from its start. The lease of a sleeper has then run out. A standby may have run long before it was given the address, so its start proves nothing.
- Neither wait applies where there can be no standby. The kernel gives a loopback address to one process at a time, so that is so of a coordinator that listens at one and advertises no other, as in `lazyjoin local` and in a join without a cluster.
  A host that replaces its coordinator begins a new cluster. These still listen for 2 s. One worker whose `--coordinators` is anything but that address, such as a relay's, ends the exemption for the life of the process.

**The moment of founding.** A node that entered an era began a new lease, however long it had slept since the decision. The founder's lease now runs from before it read the evidence, and every other node enters in doubt, which the first answer of a sure peer ends.
While their disks are slow to enter, the founder keeps its lease by hearing every one of the nodes that it gave a vote, by their Raft ids.

**A monotonic clock that stands still,** as it does while a machine is suspended. The lease now has a clock of its own (`quorum/src/clock.rs`), to which every step forward of the wall clock is added.
That shows whatever `CLOCK_BOOTTIME` would, and also the pause of a virtual machine whose wall clock is put right. No wait is measured by it, so a wall clock that jumps can raise a doubt, and can end none.

## What is still open

[A later entry](a-coordinator-that-runs-twice.md) settles each of these.

In the first two cases, old answers and a second run of a `--job-id` remain possible until enough workers have called. Each has a test that is expected to fail.

- **A lone coordinator or a majority that is cut off together,** and keeps running, while the other side gives the address of one to a standby. Take two histories. In the first the workers and any other coordinators die, and the majority must still list its tables and fail its jobs.
  In the second the machine of one coordinator dies, with the rest of the majority out of reach, and its replacement must go on. Join them by a cut in place of the deaths. Each side receives exactly the messages of its harmless history, at the same times, so it does the same, and one answers from an old state.
  No rule avoids that unless it gives up one of the two, and the third promise needs both: a cluster without workers could no longer fail a job, or a coordinator whose machine has rebooted could not go on without an operator.
  `a_lone_coordinator_that_ran_on_while_a_standby_had_its_address_does_not_answer_from_the_old_state` shows it on real processes.
- **A sleep that neither clock shows,** as of a virtual machine until its wall clock is put right. The process then reads and receives exactly what it would have without the sleep, so this is the same pair of histories. The test is `a_sleep_that_no_clock_shows_ends_the_lease`.
- **A machine that is resumed from a snapshot of its memory** has the same place and the same Raft ids, and has forgotten what it recorded. If its clocks go back with it, it is bit for bit a node that has recorded nothing since, and must vote and vouch as that one would.
  A rule that believed no memory would have to take every running coordinator for one that has restarted, so that none could vote without the workers. A step of the wall clock could expose some such workers, and that was not built.
  The test is `a_worker_whose_memory_goes_back_does_not_vouch_for_an_old_log`.

One more case is open by choice. **A lone coordinator at a loopback address** that is paused while its workers are restarted with the address of a copy of it answers a client that still has the old address.
Without the exemption it would wait, but so would every cluster on one machine that has lost workers and then sleeps or stalls for 4 s. The same move beside a coordinator that keeps running is the first case above, so stopping the old process is the remedy either way.
The test is `a_lone_coordinator_on_loopback_that_slept_while_its_cluster_moved_does_not_answer_from_the_old_state`.

By reading, workers that never saw the later era could also confirm commits for the old one in the first two cases, and a coordinator of the later era that returns meanwhile gives up its log, so that it takes `recover` to go on.

Three more are outside the promise. A worker that was given up with `retire --force` must have ended, and can vouch for an old log if it only slept. Two workers that wake after standbys have had both addresses are two witnesses on old disks,
which is the first excepted case. And the counts for coordinators likewise allow for one standby at a time.

## The tests

- The quorum model now moves addresses between two places, and wakes sleepers in either. It finds no loss with the rule, and finds one if a standby counts in full, as it did, if a sleeper vouches from any place, or if a change clears a move that came after it began.
  Its old logs are prefixes of the true one, so it does not cover the enrolment that no later leader knew of. It has no coordinator that sleeps.
- Three tests in `leader/tests/scripted/witnesses.rs`: a restart in place confirms with one other worker, a standby does not under either of two leaders, and it does once its move is witnessed.
- Unit tests of the counts, of the reports from two places, of a coordinator that has lost its vote, and of an era that has been replaced. `catalog/tests/moves.rs` reads a snapshot that has no moves.
- A search of the real lease, second by second, lets a bare majority of one, three or five sleep in every way. No node is sure once a standby may have founded an era, and one is if the founders wait only 2 s. It has no cuts and no workers.
- In `quorum/tests/cluster/returning.rs`, a bare majority that slept waits for the workers, and three coordinators do not. A lone one waits too, unless it can have no standby, and a lone standby outwaits the lease.
- Unit tests show the sleep at a founding, and one that only the wall clock shows. Neither was run on real processes.
- Eleven cases under N6 in `testing/cases/bugs.txt` hold. The first used to demand that the load with the standby succeed. It now also accepts that the load waits and names the paused worker,
  and then demands that it is confirmed once that worker is back. Its check for the table is unchanged.

The simulator's workers always restart in their places.

## What it cost

- **Availability.** If a worker is rebooted or replaced just as others go, and exactly two fifths of the set are left with it, commits wait for one more. Of three workers, that is one that reboots and one that dies within a second of it.
  The error names the absent ones, and `retire --force` goes on without them. A restart of the process alone costs nothing, with the same disk or an empty one. Where `/proc` does not name the boot and the namespace, every restart is a move.
  A majority of the coordinators that restarts before a move is confirmed needs one more voucher. A coordinator that ran on, but is not a voter of the best log, needs the workers to vouch.
  A bare majority that returns from a pause or a cut of over 4 s needs the workers as after a restart, even if the missing coordinator is then restarted. With the workers up it answered 1.1 s after a pause of 8 s, and 5.7 s after one of 25 s.
  A lone coordinator that can have a standby needs them likewise after a pause of over 4 s. A wall clock that jumps forward by as much counts as a pause, so a leader then gives up its term.
- **Speed.** A move takes two entries and one round of syncs. A bare majority founds an era after 5 s, where it took 2 s, or no time if all of it had run on. A lone coordinator answers 2 s later after a pause of over 4 s, and one that can have a standby restarts in 5 s, where it took 2 s.
- **Formats.** The catalog's snapshot ends in one more field, and one without it is read as having no moves. An incarnation has 32 random bits in place of 64, and two places are mistaken for one once in four billion times.
- **Protocol.** A worker's hello names its coordinator if it was given only one. A waiting coordinator's report has the places, the voters and its earlier ids, whether it was out of touch, and which workers it has not heard since. A running one says whether it is in doubt.

## The attempt to break it

An independent review read the rules against the argument above, and found no loss in the workers' half. It closed the part of the coordinators' half that [the lease](#coordinators-that-were-out-of-touch) covers. [A second review](#the-review-of-the-lease) tried the lease.

- **Sleeping coordinators.** Two cases lost a table before the lease and hold with it: the sleepers of a running era, and those of a founding. The audit's case of a follower's standby already held.
  The lone coordinator answered from the old state even with the workers up, and now listens first. The audit once saw leaders hand over every 4 s without end, on a build from before any of these fixes. That was not reproduced.
  With the lease, the audit found no violation in 11 minutes of `sleeping_coordinator` with seed 290121, nor in 6 of `forgetful_majority` with seed 290105. Both seeds had failed before.
- **Ordinary use** ran with real processes, and nothing waited. Workers were restarted one by one with a new boot id, twice each, in clusters of two, three and five, and then every node at once. A worker rebooted beside one that had been dead for seconds.
  Workers moved to other ports, and each coordinator in turn rejoined with an empty disk. All three coordinators, two of three, and three of four that were left of five were paused with every worker dead, and answered afterwards.
- **Upgrades in place** from 659d62f with three coordinators, and from 07827db with one, kept their tables, drops and job ids through the upgrade and a further restart. Both had a snapshot without the two trailing fields.
  Each field reads as empty at the end of the bytes, and in the order in which they were added.
- **False reports,** by reading. One of another cluster never counts towards leaving an era, and one of a forgotten era takes over three fifths of the witnesses. Leaving also clears the reports, so it cannot repeat without new ones.
- **The changed checks.** The first case may now wait, but a build that confirms the load still meets the old check, and the second case demands the load. `races.rs` strips both fields because the snapshots that it stands for have neither, and `moves.rs` covers those with one.
  The model counts a sleeper as an old disk, so it shows safety for one sleeper, and not for a sleeper beside a second old witness. That is what the guarantees say.
  The review itself changed `one_coordinator_votes_again_whatever_its_disk_holds_even_without_workers`, which now lets the workers return if the machine has held up a coordinator for over 2 s, since the majority has then not kept running.

### The review of the lease

Reading found no way in which the lease loses or serves anything that the code before it did not. It only adds conditions, and leaving an era is safe. The review found the sleep in the moment of a founding, which has [since been closed](#three-gaps-in-the-lease).

- **Real processes.** Of 39 runs with one, three or five coordinators, 37 came back by themselves, and each of their joins committed with the right number of rows. Bare majorities were paused or cut for 3 to 30 s while the rest was dead, and so was the whole machine.
  There were links that healed one at a time or only to one hub, one-way cuts, flapping, a dead worker, no workers, a worker with a new boot id, and a `replace-coordinator`. The last two were not shown to be under way at the pause. Tables were listed within 2.3 s, or 5.2 s if it took a founding.
  A bare majority that restarted on disks that take 1 to 5 s to sync needed 3 s more than with 07827db.
- **The other two runs show the cost.** One coordinator of three and two workers of five died together, and the other two coordinators were paused for 6 s. They named the two workers and waited, even when the third coordinator was restarted.
  07827db went on at once. With a pause of 3 s, or one dead worker, or all five coordinators of five alive, nothing waited.
- **Stalls.** A join without a cluster was paused for 5 to 30 s in six runs, and each had the right number of rows. The 34 cases of the bugs L, 78 of the binary's tests, 17 of Python's and over 30 runs of the quorum's cluster tests ran while all of their processes were stopped for up to 6 s at a time.
  Two of the quorum's tests failed, and neither for the lease. One showed [a hole in the fix of L2](bug-l2-silence-taken-for-proof.md#the-attempt-to-break-it). In the other, `init` timed out during a stall, so the harness now asks again after one.
  By reading, two tests in the binary's `returning.rs` that kill a coordinator and two fifths of the workers together would wait for ever after a stall of over 4 s in the next second or two. Both passed 18 runs of 18 with stalls.
- **The changed test** is as strict as before unless a coordinator's thread is held up for over 2 s. After that, its remaining rounds have the workers and show less. The old one demanded what the lease must refuse after a stall.

### The review of the three gaps

- **The exemption for loopback left the bug in place** behind a relay that the coordinator had not been told of. It woke, and listed its tables without the standby's. A worker's hello now names its coordinator if it was given only one,
  and any other hello ends the exemption. `a_lone_coordinator_on_loopback_that_slept_behind_a_relay_it_was_not_told_of_does_not_answer_from_the_old_state` failed before, and held 9 runs of 9 with stalls.
  `a_lone_coordinator_that_slept_waits_for_its_workers_if_one_calls_another_address` is the same rule among the binary's tests, and passed 12 of 12. A cluster that moves to another address is [still open](#what-is-still-open).
- **An old answer does not vouch.** By reading, a worker echoes only a heartbeat of its present session, keeps no echo for the next, and the echo counts from when the leader sent the heartbeat.
  The test above leaves five seconds of old echoes in the coordinator's sockets.
- **Wall clocks that jump forward** failed no join. Every coordinator's clock jumped by 100 s during a join of about a minute: every 3 s with one coordinator or three, every 6 s with two of three, and back and forth twice a second with one, and twenty times with three.
  All five joins committed. Most jumps cost three coordinators their leader. The two joins with clocks that went back and forth ended only after the jumps did. The audit found no violation in 18 rounds of `clock_jumps` with seed 7301.
- **A lone coordinator behind a relay** was paused for 4 to 25 s around five joins, each of which committed. It came back from a pause at its founding, and from pauses in a cluster without workers.
  With two workers of three dead it named them, and `recover` went on without them.
- **Stalls.** `a_lone_coordinator_that_only_slept_goes_on_in_its_era_with_most_of_its_workers` held 9 runs of 9. The case of the coordinator that ran on showed its bug in 4 of 9, since a stall makes it a sleeper.
  `./test` only reports a case of a known issue that does not show it.
- **The changed checks** are as strict or stricter. The lone coordinator's unit test demanded the bug, and its replacement keeps the 2 s of listening. The search only gained a size. The case that left `known-issues.txt` holds with its check unchanged.

A further review read the rule for hellos, and did not break it. The testbed, `lazyjoin local` and a join with no cluster give their workers the lone coordinator's own address, so they keep the exemption.
Nineteen tests of the binary, among them five with a lone coordinator, passed three times with stalls of up to 7 s. A worker that spells the address otherwise, as `localhost`, ends the exemption, which costs only the wait of N4.
