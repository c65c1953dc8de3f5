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
