# K26: a retirement's copies waited behind others

The simulator found it, in five seeds. The fix was first made in [the work that was set aside](work-set-aside.md). [The entry on F1](bug-f1-healthy-joins-failed-as-stuck.md#the-last-failing-seeds) has the runs and the wrong guess.

A worker fetches its copies in order, and all repairs shared one limit. So a retiring worker's file of 100 bytes could wait for minutes behind another table's repairs, or behind a join's copies.
Its files now have a queue of their own, and while a worker retires, other work may queue only six copies at one target.

That mended the seeds 816002814 and 837001144, which are the tests, in `simulator/tests/seeds.rs`. That work also claimed 829000415, but it passes without the fix, which its expected failure had hidden.
The fix made a retirement late in seed 814006933.
The fix was kept, since the harm is of the same kind and it mends more than it breaks. The bug stays open, with three seeds that are expected to fail.

## A second attempt

The copies that are late never stand still. They get their fair share of a link that joins fill with many more flows, and the oracle allows them the time that they would need alone. In 541003758 the retiring worker is lost, and the only other holder has a slow link.

Three ways to make joins yield were built in the simulator. Each cell is the second at which the worker retired, in one run. Unrelated changes of timing move these by up to 50 s, so the three late seeds happened to pass in the first row.

| While a retirement lacks copies | 541003758 | 841004024 | 814006933 | 816002814 | 837001144 |
|---|---|---|---|---|---|
| nothing yields | 44 | 22 | 33 | 54 | 52 |
| a source sends only two copies for each join | 44 | 22 | 33 | 54 | 52 |
| joins that do not need the worker are held | 34 | 20 | 45 | 58 | 25 |
| both | 34 | 20 | 40 | late | 25 |
| all joins are held | 29 | 18 | 21 | 30 | 11 |

Only the last helps every time. But in 841004024 it moved a join's commit from 133 s to 256 s, and in 541003758 the join was so late that it met a later fault, and failed. A held join runs for a thirteenth of the time, so a retirement of hours would ruin a night's jobs.
That is worse than a slow retirement, so none was kept. A fix needs weights between the transfers on one link, which the workers do not have.

## A third attempt: more flows

TCP shares a link by flows, so flows are weights that need no throttle and leave no link idle. A source now sends up to 16 of a retirement's files at once, where it sent about three, and at the target they have turns of their own.

Six workers had links of 16 Mbit/s, and one with 37 MB of a table was retired 4 s into a join. With no join, that takes 6.5 s in either build. The runs were on a busy machine.

| The worker has | Retired after, before | Now | The join, before | Now |
|---|--:|--:|--:|--:|
| 147 files, one run | 21.1 s | 10.4 s | 34.1 s | 34.9 s |
| 29 files, two runs | 18.4, 18.5 s | 16.4, 16.8 s | 33.0, 32.5 s | 33.4, 33.0 s |

Seed 541003758 now passes in all of 100 timings. The other two fail in 7 and in 1, so the bug stays open for a worker with few files, which has too few flows.
Fetching one file over several connections would give it more. That was not built: ranges have no credit, so they would queue for seconds on a slow link.
In two runs on a starved machine, the worker also stayed for 7 and 14 s after its table's files were copied, probably to hand over its part of the join.
