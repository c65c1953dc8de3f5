# Where a night's time goes

An ordinary night of [the month](the-month.md) took 5.6 s, 577 MB and 56 CPU seconds at the standard size. Its bars are 2.8 s, 500 MB and about 35 s. That entry has the figures after the changes below.

## What a timeline showed

Workers log every scan, pull, join and copy at the debug level. Counted by fifths of a second, at a fifth of the size and of the links' rate, they showed this:

| Part | Seconds | Cause |
|---|--:|---|
| Tally | 1.7 | The index was shuffled beside the small table. |
| Nothing moves but the sets | 0.7 | Every worker fetched the dirty classes with their digests. |
| Scans | 2.4 | Each strike held a compute thread for a round trip, to get its vector over a full link. |
| Joins and copies | 1.7 | None could begin until the small table's last split was scanned. |

Sampling, heartbeats and the gaps between stages had been suspects too. Together they took under 0.1 s.

**The design had also missed a floor.** It divided the night's bytes among 20 links. But the new day is four files, so six to eight workers send all its 72 MB, which takes about a second.
The scheduler did not even use those. It balanced the bytes that workers read, of which new files are a sixtieth, and in one night three workers sent the whole day.

## The changes, each by itself

One cluster ran 26 nights at the standard size on a quiet machine, with one change switched off on some nights. It ran under `perf` with debug logs, which makes all its figures high. Each cell lists the nights.

| Switched off | Seconds | Link MB | CPU s |
|---|--:|--:|--:|
| nothing | 4.06; 4.09; 4.52; 4.02 | 368; 367; 392; 378 | 75; 73; 76; 76 |
| A worker tallies the range of classes whose index it holds | 4.63; 4.78 | 449; 460 | 77; 77 |
| Only the classes of the dirty set are fetched | 4.24; 4.41 | 407; 436 | 75; 79 |
| Splits are balanced by what they send | 4.47; 4.34 | 376; 375 | 72; 73 |
| The join has 105 partitions, and not over 300 | 4.79; 4.47 | 402; 400 | 81; 77 |
| Vectors are fetched ahead, and 16 strikes are queued | 4.08; 3.88 | 376; 372 | 80; 77 |
| Strikes give way to the join's scans | 4.29; 4.20 | 359; 374 | 81; 78 |
| No pull begins until the sets have arrived | 4.58; 4.07; 4.42 | 377; 374; 379 | 77; 74; 76 |

The last three are within the spread. In particular the vectors, my first suspect, cost no time at this size. A night that renews the index, which is every twelfth, took 5.1 s and 570 MB.

- **Partitions of a tally are ranges of classes**, so they need no seed and are the same every night. The first version exempted a worker's own range from the forecast unless its link crawled.
  A merely slow worker then got back each task that was revoked for being late.
- **A part of a file has no checksum.** The tally's tasks sum the classes that they write, and a worker whose set has another sum reads the files whole.

Three more changes followed from that run's timelines, and were not measured apart.

- Small groups were given out in their order, so the newest and largest came last, and ran alone for 0.9 s. They now go largest first. Halving all tasks hid this too, but makes more files for every later strike.
- The strike's key column is decoded a batch at a time, and dictionary-coded keys are hashed once for each entry.
- A full outer join took 9 to 12 s and 1,160 MB. Popular keys have new rows every night, so the keys of over half the big table were shuffled to decide a few lone rows. Scans now drop the repeats that a table of 16,384 recent keys finds.

## What is left is CPU

| Compute threads' seconds, in one night of that run | |
|---|--:|
| The big table, through the dirty set | 44 |
| Strikes | 12 |
| The tally's scans | 12 |
| The small table again, for the join | 9 |
| All tasks | 6 |

The 40 threads were busy for 2 s of the 4. Decompressing zstd is a quarter of all CPU, and nothing else has over a twentieth. Every page of the big table has a hit, so no index could skip one.
[Reading the result instead](kept-objects.md) would save a fifth of the first row.

## At full size, by arithmetic

The brief's tables are 12,500 times these, on 400 workers of 8 cores, 8 GiB and 1 Gbit/s. The target is five minutes.

| Need | Time |
|---|--:|
| 4.2 TB of tally, shuffle and copies | 90 s |
| 8 GB of dirty classes to every worker | 70 s |
| 35 to 75 CPU seconds, times 12,500 | 140 to 290 s |
| Reading the big table and the chunks of the result that hold keys, about 260 GB a worker | 130 s at 2 GB/s |

**But such a night would not be incremental.** Its 4 billion dirty classes need 17 GB on every worker, and a set may take about a twelfth of `--memory`. So workers of 8 GiB refresh tables of this shape up to about 2.5 TB, and join larger ones in full.
The remedy is to stop broadcasting the set. Each group would keep a list of its classes, which the worker of each range intersects with the dirty ones, so that a scan needs only its own group's. That is not built.

Those lists would also mend the semi or anti join with the small table on the left, which is full whenever a big file goes, because nothing remembers that file's keys.
