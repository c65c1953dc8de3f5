# K22: the waits for witnesses

**Found by** the audit's round `one_rack_left`. This is the rest of [N4](bug-n4-too-few-witnesses.md). It stays open: each wait can be removed only by making a commit easier to lose, or by making another outage wait.

Call this promise S: a confirmed commit survives although every coordinator and one worker return on old disks, while any nodes are away. Each proof takes any rule that keeps S, and that decides from disks, clocks and messages.

## 1. Commits wait when over three fifths of the workers are lost at once

Suppose that the workers A can confirm a commit after the others, B, have stopped at time t.

1. Everything stops at t. The coordinators and B return.
2. B stops at t, and the coordinators' disks are copied. A confirms a commit, in any number of steps. Then everything stops, and B returns, with the coordinators on their copies.

Each running node starts from the same disk, and hears the same. By S the rule waits in the second history, so it waits in the first. **Every set that can restart meets every set that can commit.**

| Attempt | Why it fails |
|---|---|
| Any two workers commit, as the third promise would have it | Every restart then needs all workers but one, and by proof 2 all of them after a power loss. That breaks the same promise in a commoner outage. |
| The survivors shrink the set first, or coordinators are witnesses | The traces are all on A and the coordinators, so history 2 covers it. |
| Any one whole rack commits, and a restart needs a worker of each | The sets meet, and `one_rack_left` would pass. But no restart could then go on with one rack down, which four racks allow today. |
| The result's holders are its witnesses | They are in A. |

Expected to fail: `two_workers_go_on_when_all_others_die_at_once`.

## 2. After a restart of every process, up to five workers are all needed

Any two of three to five workers, a and b, must be able to commit. In history 1, everything stops at t, and all but b return. In history 2, the disks of a and the coordinators are copied at t, the other workers stop, and a and b confirm a commit.
Then all but b return, on those copies. S covers that, and no running node can tell the two apart. With one or two workers, b alone can commit, and proof 1 applies.

Expected to fail: `every_process_restarts_and_one_worker_stays_away`.

## 3. One of two workers has a hung disk

A commit waits for both while both answer. Safety's count is one of two, so S's exception for a commit whose every witness has lost it would allow going on. But the commit would then be lost with one old disk among the workers, where it now takes two.
That is easier to lose, so it was not built. A result on the cluster needs both disks for its copies anyway. Stopping the hung worker ends the wait.

Expected to fail: the simulator's regression and seeds that are marked N4.

## 4. A bare majority that was paused waits for the workers

The sleepers wake, and hear only the workers B, which are too few to vouch. In history 1, the third coordinator and the other workers, A, died during the pause.
In history 2, B was cut off, while the third coordinator and a standby founded an epoch with A, confirmed a commit, and died. The sleepers and B see the same in both, so they must wait.

That is a proof only where B is under two fifths, so that A's promises suffice. For a larger B, history 2 needs a worker of B whose memory has lost a promise, or a `recover` that gave B up although it lived.
The guarantees exclude both, so the sleepers could go on within them. But the wait saves the commit in both today, so it was kept.

## Review

A model that reviewed it, by reading, found that the proofs of parts 1 and 2 hold. Part 3 and some of part 4 are choices.
