# Workers ask for the records of drops that they lack

## The problem

`recover` keeps a dropped table dropped, and its job id spent, only if some worker has a record of the drop. [The leader pushed](bug-new-records-leave-with-their-workers.md) all of its records, in one order,
whenever it guessed that a disk might lack some: at a worker's start, at a lost manifest, and after a recovery. The guess was wrong both ways.

- A worker that only restarted was sent up to 20,000 records that it had, and its other orders waited behind them.
- A worker whose disk was wiped while it ran, and that kept no manifest, was sent none. Nor was one that had been cut off or paused during a drop, which the known issue did not name.

## The options

- **Exit when the disk's identity vanishes.** The next start would get the records. But today a worker repairs a wiped store in place, and the scrub's tests demand that. Without a supervisor it would be lost altogether, and it does nothing for a worker that was away.
- **Send the same list in pages.** That frees the session, and still sends 350 kB for each start and nothing for each wipe.
- **Compare digests of the two sets.** A worker keeps 20,000 drops and the leader hands out 10,000, so in an old cluster every worker has records that the leader does not, and every digest differs.
- **Go by the witnessed position.** A worker witnesses a position without having the drops before it, if it was away or was killed while it wrote them.
- **Let the worker pull, from a receipt on its disk.** This was chosen, and the others were not built.

## The design

Every 5 s a worker reads its receipt, which names a sequence of the catalog and the catalog's last recovery, and asks for the drops after it. They come 512 at a time, each page once the last is synced.
The receipt has a checksum over the inodes and birth times of the folders of records. So a wipe, an old disk, a copied disk and a deleted folder all lead to the same request, and nothing has to detect them.
It replaces the three occasions on the leader and the worker's list of refused records. The leader keeps one thing: who has not asked since a `recover` on a working catalog, which can add job ids and begins no epoch.

The first design put a receipt inside each folder, so that it would go with it. But tests, and any operator, take a file there for a record.

## What it gains

Three workers have 19,000 records, and a relay holds all that the coordinator sends to 200 kbit/s. A load of one row begins 1.5 s after the workers start, and takes 0.2 s when all is calm. Each figure is one run of a build for tests on a busy machine.

| | Load, before | Load, now | Sent, before | Sent, now |
|---|---|---|---|---|
| all three restart | 41.0 s | 0.1 s | 1,059 kB | 3 kB |
| one returns with an empty disk | 13.0 s | 0.4 s | 356 kB | 349 kB |
| all three return without their records | 40.9 s | 3.1 s | 1,059 kB | 1,037 kB |

The first row is the gain of the receipt. In the other two everything is sent as before, so they are the gain of the pages alone, and the records are whole as early: after 16 s in both builds, and after 46 s and 43 s.

## What it costs

Each worker sends one small request every 5 s, and hears of each drop twice. A record returns up to 5 s after its loss. A disk with fewer than 1,000 free inodes takes over no records, where the first try once ignored that limit.
Records that are deleted one by one, leaving their folder and the receipt, are no longer made again at the next start.

## The tests

Both tests in `cli/tests/binary/records_of_drops.rs` fail with the earlier build. The first once failed by its own fault: it left no table, and `recover` rightly waited for a manifest.
`leader/tests/scripted/records.rs` checks the pages, and replaces the test of whom the leader reminded. No test times the slow link.
