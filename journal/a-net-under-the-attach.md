# A net under the attach

## The problem

[The attach's rules](what-an-attach-may-conclude.md) rest on inference. Two restores look exactly like a user's own act ([U2](bug-u2-a-restored-disk.md)), and the commit then deleted the last copies. The rule is now: an inference may take a file out of a table, but may not destroy it. Its managed copies last for seven days, unless the user drops them or passes `--accept-deletions`.

## Where the files stay

| Option | For | Against |
|---|---|---|
| The whole replaced version, under its fallback name | No new file and no copy, and `export`, `sql` and `drop` work on it. | Seven more versions of the table in the catalog, each repaired and moved by itself. An erased file would live on in up to seven of them. |
| Hidden files of the new version | One version. | Nothing reads hidden files. |
| A lease on the replaced version | It exists. | It lasts a day, no manifest has it, and it has no name to read by. |
| A new version with an id of its own, linked before the commit | No version ever changes, and recovery needs nothing new. | Every holder must link before the commit, so a worker that is down either stops an ordinary expiry or loses the only copy. An attach without `--replicate` would need all that too. |
| The replaced version, cut down to the files that left | Chosen. No worker takes part, so it is atomic with the commit. | A version changes once, and a join or a lease knows its files by position. So the cut, and the name, wait for those. |

These were compared by reading, and only the last was built.

## Two steps, and why

The first design cut the version and wrote its manifest in the commit itself. That is wrong in two ways, which we saw before running it.

- The leader's catalog runs ahead of the log. It could send the cut manifest for a commit that the log then loses. The table would live on whole, and a recovery would find only its expired files.
- The cut manifest could be stored before the new version's. A loss of the coordinators between the two would leave no table at all.

So the commit only holds the version back from its tombstone, and records that it has lost its name. Once that is witnessed, `SetApart` has the cut manifest stored, and the client's reply waits for that round too. A crash between the two leaves the whole version under its fallback name, with no time limit, as any recovery may.

Workers list manifests by job alone, so one with the whole manifest would pass for a keeper. The rule for jobs that may have committed twice already solved that: a worker counts once this leader has sent it the manifest.

## What it costs

- One more round of witnessing for an attach from which files leave.
- Each file that leaves is copied once more, after the commit, since its table has no copy of the user's. [The sizing guide](../docs/operations/sizing.md) has the room.
- `tables` lists up to seven more names for each table that is attached nightly.
- Stored fields and commands, all with defaults, and two fields of the manifest.

## What stays

- **No rule of inference became needless.** We had hoped to delete the landmark of a folder that was moved in, which caused [B835](bug-b835-an-old-partition-becomes-a-landmark.md). But the net only makes a wrong table recoverable. Without that rule a known restore gives wrong rows with exit code 0.
- The seven days go by the leader's wall clock. One that is a week ahead ends them early.
- Just after a recovery, the catalog has yet to find the managed copies. It then keeps each file that had too few owners to do without one. A file that had two owners and a managed copy as well is not kept in that interval. To keep all would list files of which no copy exists, and make their table unreadable.
- A `load` or a join that replaces the table keeps nothing, since that is a command and no inference.

## Its check

The simulator's `NIGHT_SEEDS` have a user who adds, moves, rewrites and deletes files, and disks that rot, roll back and are swapped, beside crashes, elections, a retirement and leaps of the clock. `oracle/custody.rs` wants the user's very files in the table or a refusal, no flag on an ordinary night, every file that left to last for its time and no longer, and the catalog's holders to be the disks'. Its disks have inodes and times, but no folders or mounts, which only `attach_custody` and `attach_nights` have.

The simulator cannot run on 8c22211a, so its faults are planted. With `keep-nothing-that-leaves` and `take-rot-for-a-write` together, 358 of 400 seeds lost a file that had left, and 32 had a wrong table. With neither, 2,900 seeds passed.

Two older oracles are stricter too. Every holder of a replicated attach must have listed or read its copy for that job, in the incarnation that the commit names, and a copy that is gone counts for 25 s. `commit-an-unread-managed-copy` then fails 84 of 100 seeds. A trim needs a reading of the very bytes of the user's copy, from the last 25 s. No planted bug shows that one.

An older family found the one mistake, in seed 70000184. If the cut waited for a join, nothing had the repairs planned again, and the files that left stayed with one copy.
