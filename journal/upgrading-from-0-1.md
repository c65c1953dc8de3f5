# Starting on the folders of an earlier release

## The problem

A coordinator refused a `--data` of release 0.1 (7819989, format 3). The documented way round was `recover`, which rebuilt
loaded and joined tables from the workers' manifests. It lost attached tables and job ids, and brought back any dropped table
that a worker still had. No test had old bytes of a coordinator, and both releases printed `lazyjoin 0.1.0`.

Workers' folders needed nothing: they kept format 1, and their witnessed positions mean the same. In a coordinator's folder, the
catalog, the commands, the store's head and the name of the membership's file had all changed. openraft's records had not.

## Replay, and not translation

| Option | Verdict |
|---|---|
| Translate each entry, and let today's catalog apply it | Wrong. The log also holds denied commands, and verdicts have changed. 0.1 let a join commit into a table that it had read and that another job had since replaced. Today's catalog denies that commit, so a confirmed table would vanish. Its `Intend` also has no `Prepare` or `Seal` before it. |
| Make a last build of 0.1 that takes a snapshot on stopping | Users would need two upgrades, and a killed cluster could do neither. |
| Replay under a frozen copy of 0.1's rules, and translate the state | Chosen. It takes about 400 lines of rules, including the ledger's checks, since they decide whether a logged commit took effect. |

The first two were judged by reading, and not built.

The log is folded into the snapshot as if all of it were committed. That is what a new epoch does with the best log anyway, and no new
node can enter an epoch of 0.1. So three coordinators with different snapshots need not agree: each keeps its last position, the best
one's state begins the epoch, and the others receive it.

## What 0.1 did not keep

- **Witnesses.** 0.1 waited for a majority of the roster or for every live worker, so no set is sure to have seen each commit. Naming the
  whole roster would claim a proof that does not exist, and in a cluster of up to five workers one that is dead would block the upgrade.
  The set is left empty. The quorum then needs every coordinator, listens to workers for 6 s, and begins as unverified, so
  that a worker which comes later with a newer position still stops it. 0.1 had that rule too, without the last part.
- **The order of commits.** A manifest of 0.1 is ranked by its file's time, in milliseconds, within epoch 0. Its reader assumed that such a table
  arrives only by `recover`, which raises the epoch. After a migration, a later commit would have had epoch 0 and a small sequence, and
  lost to the old manifest in the next recovery. So the migrated catalog has epoch 1.
- **Drops.** The tombstones of committed jobs become drops, which workers then record.
- **Manifests** of attached tables, and requests in manifests. Every table's manifest is queued again.
- **A load's digest** is computed from its table, whose files are numbered in the order in which they were given. For a load whose table
  is gone there is none, so a repeat is refused as another job, where it would otherwise be refused as outdated. Both exit with 2.

## Jobs that were running

A join of 0.1 cannot go on: its ledger's checksums and covers rest on how that release read, hashed and cut rows. It fails, with a
doubtful tombstone, since the disk may be old. Forgetting it would let the same `--job-id` run again, which is handier for a scheduler, but
a client that was waiting would be told that its job never existed. Format 4 has no failure for an upgrade, so it is reported as a stall, with that as its reason.

A job that was bound to write a Delta version ends as unknown, and names that version. Its write may have landed or may yet land, and today's
writer cannot repeat its bytes. Nothing of 0.1 is deleted in object storage, since today's clean-up goes by lists that 0.1 did not write.

Joins of d6c88c6 go on, as after any restart.

## The tests

`fixtures/stopped/make.py` runs a released binary through one story twice: with one coordinator and a clean stop, and with three that are killed during two jobs.
A snapshot comes only after 8 MiB of log, so it pads 150 joins with a predicate of 60 KB, which compresses away. The four archives take about 270 KB with xz, and 690 KB with gzip.
The catalog names its nodes' addresses, so each fixture has a loopback address of its own, and tests take turns at it by holding a port.

The crash test kills a coordinator before each write, sync, rename and unlink of its migration, starts it again, and compares every record with those
of an undisturbed migration. It does not drop unsynced writes, as a power loss would.

Those fixtures' results have one segment each. So a one-off run had 30 joins of about a million rows with a hot key, three at a time with cancels and drops, while workers and
coordinators were killed every few seconds and some stores were wiped. It then compared every table's version and rows, and every job's outcome, before and after the upgrade.

| Release | Tables | Files | Jobs committed, failed, cancelled | Differences | First answer after the upgrade |
|---|--:|--:|---|--:|--:|
| 7819989 | 14 | 2,060 | 20, 2, 8 | 0 | 6.8 s |
| 7819989 | 14 | 2,056 | 19, 3, 8 | 0 | 6.4 s |
| d6c88c6 | 15 | 2,364 | 19, 3, 8 | 0 | 2.4 s |

Real logs have few denied commands, so the frozen rules were also run, once, against the `catalog` crate of 7819989 itself. It applied 1.2 million random commands, of which 464,000 were denied,
with some entries logged twice. At 20,093 points, an earlier snapshot with its log was migrated, and so was the real catalog's snapshot of that moment. The bytes differed at first, in an ended job's count of handovers,
which the replay ignores. With that set to zero they never did. Job histories were not in that run.

The fixtures soon caught a regression. Repeats of a committed Delta job had begun to look for the job's receipt in the table, and 0.1 wrote none, so its versions were called lost. The search now also
accepts the entry's first line, or the record that a later commit has made of it. If the log has been cleaned of both, the repeat exits with 3, and runs nothing.

One guess in a test was wrong: that no folder of a deleted job stays on a worker. 0.1 had left an empty one, which nothing removes.

## The build's name

`--version` has the commit from `LAZYJOIN_COMMIT`, from a file that `git archive` fills in, or from git. Only the binary's crate has the build script,
and it hands the name to the nodes in their `Config`. In `model` it would have rebuilt the whole workspace at every commit.
A tree with uncommitted changes has the name of its last commit, since noticing changes would run the script at every edit.

## Splitting the protocol

Nesting the enums by subject, as in `Order::Store(StoreOrder::Copy)`, would have changed about 1,000 lines in 133 files. The enums stayed flat,
with their variants grouped by subject, and only the types that they carry moved to files of their own. Two changes to different subjects
then touch different hunks of one small file.
