# Appends and partitions on the cluster

**Problem.** A cluster's table could only be replaced. Appends needed files of an earlier version, and partitions needed a task to write several files.

**Decision.** The job's own join is a stage. The job then adopts that stage's files and the table's, by the refresh's hard links, read-back and confirmation.
So no version shares a name with another, and the ledger, the scheduler and the shuffle are unchanged.

A stored task has one segment, which is streamed to its second holder as it is written. One for each partition would have changed all of that.
Instead a holder *recuts* a segment that mixes partitions, or whose types differ from the table's. That writes a partitioned result twice. A plain append of the table's own types is written once.

The commit names the version that it builds on. If a rival has won, the job chooses its files again from the result that it still pins, so appends do not fail each other.

**Cost.** Every commit reads the kept files back, on both holders. That is the promise, and it makes a small append to a large table as slow as one pass over its disks.

## What the tests found

| Found by | Fault | Cure |
|---|---|---|
| simulator | An edit waited for ever for a kept file that had no holder left, since other copies counted as progress. | It fails after the stall timeout, and names the file. |
| simulator | Each append added a file for every task, and every later one linked them all. | Many small segments are recut into one. |
| seed 50000336 | The only holder of a recut file could not reach its peers. | At half the stall timeout, another holder recuts it. |
| seed 50000525 | Each edit handed third copies on to the next, and trimming waits for an idle table. | Only two holders link a file, where two are enough. Leaving the third out of the commit did not help, since the sweep credited it again. |
| seed 50000097 | Copies for a choice of files that a rival had overtaken kept a slow link busy. | They are abandoned with it. |
| seed 50000302 | A late holder was not asked to confirm while a copy was wanted in its place, and that copy could not come. | It is asked at half the stall timeout. Loads and refreshes had the same fault. |
| seed 50000204 | Copies that were wanted while a holder seemed late were still made after it had caught up, and held up the needed ones for a minute. | Those that have not begun are dropped. |
| seed 52000198 | The oracle timed a job's pass by a rival's readings of the same files, 4.9 s against its own 7.6 s. | It goes by the job's own names and their sources. |
| B445, by hand | Every partition of timestamps was refused, since their folders' escapes were not undone. The trial's seed had drawn no such column. | The trial partitions by each of its columns. |
| trial | A result with fewer columns than the table panicked the leader. | Fixed. |
