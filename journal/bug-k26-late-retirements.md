# K26: a retirement's copies waited behind others

The simulator found it, in five seeds. The fix was first made in [the work that was set aside](work-set-aside.md). [The entry on F1](bug-f1-healthy-joins-failed-as-stuck.md#the-last-failing-seeds) has the runs and the wrong guess.

A worker fetches its copies in order, and all repairs shared one limit. So a retiring worker's file of 100 bytes could wait for minutes behind another table's repairs, or behind a join's copies.
Its files now have a queue of their own, and while a worker retires, other work may queue only six copies at one target.

That mended the seeds 816002814 and 837001144, which are the tests, in `simulator/tests/seeds.rs`. That work also claimed 829000415, but it passes without the fix, which its expected failure had hidden.
The fix made a retirement late in seed 814006933.
The fix was kept, since the harm is of the same kind and it mends more than it breaks. The bug stays open, with three seeds that are expected to fail.
