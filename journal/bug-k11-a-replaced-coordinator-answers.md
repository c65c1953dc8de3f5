# K11: a replaced coordinator answered from its old state

**Found by** a model that audited [N6](bug-n6-a-standby-and-a-sleeper.md). It was then [made an assumption](a-coordinator-that-runs-twice.md#why-old-answers-remain), and its case was changed to accept it.

**How it showed.** A lone coordinator ran on, cut off, while a standby with a copy of its disk took the workers and confirmed a load. A client that reached the original got `tables` without that table, and exit code 0.
A bare majority that is cut off together did the same, and so did a coordinator after a pause that no clock shows.

**Cause.** An answer needed only Raft's read barrier, which shows that a leader leads its own epoch. With a seat filled twice, a later epoch can run beside it.

## The fix: a roll call

Once a reply is ready, and before it is sent, the leader must hear an answer to a new question from one of two sets (`quorum/src/rules/roll_call.rs`).

- **The witnesses that a commit needs,** w of n. A later epoch began with the promises of n - w + 1, and a worker ends its session before it promises. So at most w - 1 can still answer in a session of the old epoch.
- **More than a bare majority of the coordinators.** A later epoch took a majority of the seats, and only one of those can still have a node in the old one.

A request that changes something has a roll call before it too, so a replaced leader starts no job and drops no table.

| Option | Outcome |
|---|---|
| A lease from the echoes of heartbeats, which a standby outwaits | Not built. It adds no message, but rests on clocks, so it leaves the pause that no clock shows. Every restart would also wait for it. |
| Always ask the witnesses | Not built. No cluster could then fail a job with exit code 1 for lack of workers, and every reply would cost a message to each worker. |
| Let failures through | Not built. The job that the original fails can be the one that the standby commits. |
| Ask the coordinators, and the witnesses if those are too few or 50 ms late | Chosen. |

Two things were missing from the first sketch.

- **A coordinator can come back from the standby's epoch,** even with an empty disk, and make the old one three of three again. So a node counts only once it is *cleared*: it founded the epoch, or a roll call passed that began after it entered. Nodes tell each other of that, so it outlasts a leader.
- **Inviting that coordinator overwrote its log,** which may be the last copy of the standby's commits. A node with a log of a later epoch is now invited only after a roll call.

## What it cost

- **Availability.** A lone coordinator, or a bare majority, that has lost over three fifths of its witnesses at once, or its last one, answers no `tables`, `job` or `export`, and takes no job. A running job's client exits with 3, where it exited with 1.
  So it is with three coordinators, if one restarts during such an outage. The error names the workers. `status` answers with a warning, and the metrics, `retire` and `recover` work.
- **Speed.** One round trip for each reply, and two for a change. Concurrent requests share them. The first refusal in an outage takes 3 s, and later ones 0.2 s.
- **Protocol.** One order, one event, and a field of a coordinator's status.

## What is left, and why

**Several coordinators run twice.** In history 1, all three coordinators run, and every worker dies at time t. The third promise demands that a running job then fail with exit code 1.
In history 2, all three disks are copied at t, and the workers are restarted with the addresses of the copies, which commit that job. After t the originals receive the same messages at the same times in both: each other's, and the client's.
So they report a failure in both, or in neither. The copies cannot wait instead: they see what they would if the originals had died at t, and coordinators that move with their disks must go on.
Reporting it in neither is the second option above, and removes exit code 1 for lost workers from every cluster.

**A lone coordinator has no stable worker.** Ephemeral workers may all vanish, and the cluster must go on with others. So the original must answer when all of them fall silent (history 1), and a coordinator that restarts from its disk must go on with whichever call (history 2).
Let a copy play the second while the original plays the first. Neither receives anything that its harmless history lacks.

**`recover` asks for no promises.** Workers that it went on without, and that still follow the original, pass its roll call. The guarantees already demand that such workers have ended.

**W5, the hosted lone coordinator that does not wait after a pause, is no such case.** Its folder is made afresh by its supervisor, which starts a process there only once the last has ended. A replacement by the host has another folder, and forms a cluster with another id.
So no other process continues its log, and its state is the newest that its cluster has. Removing the exemption would change no answer either: hosted workers are ephemeral, so there is no witness to wait for.

## The tests

- The case `a_lone_coordinator_that_ran_on_while_a_standby_had_its_address_does_not_answer_from_the_old_state` is back as it first was. It is broken without the fix. The case that had replaced it stays.
- The case `a_lone_coordinator_without_its_workers_gives_its_status_and_lets_an_operator_go_on`.
- `quorum/tests/cluster/roll_call.rs`. `a_sleep_that_no_clock_shows_ends_the_lease`, a deleted expected failure, is a plain test there. `coordinators_that_all_have_standbys_or_have_no_witness_pass_no_roll_call` is expected to fail.
- `quorum/tests/model/witnesses/roll_call.rs` tries the real rule against every set of promises with which the real bootstrap goes on, and against every majority of seats.

Two cases of other bugs stop every worker beside a lone coordinator, only to set their scene: `a_reader_does_not_keep_a_dead_load_running` and `a_readers_unfinished_requests_do_not_take_a_worker_past_its_memory`. They now have three coordinators, and the same checks.
In `a_worker_that_slept_while_a_standby_had_its_address_does_not_vouch_for_an_old_log`, the load that used to wait may now be refused. It must then succeed once the named worker is back, and the check for the table is unchanged.

## Review

A model that reviewed it, by reading, found that both remaining cases hold, the first only if exit code 1 for lost workers is kept. So does the argument for W5, and hosted joins survived a pause, a leap and a crash in its runs.
It found [B145](bug-b145-the-roll-call-hides-a-refusal.md) and [B156](bug-b156-the-roll-call-outruns-a-doubt.md) in the fix.

## Since true outcomes

Originals whose workers have gone to the copies have no witnesses, so their failures [exit with 3](true-outcomes.md). Their listings can still be stale, which stays an assumption.
