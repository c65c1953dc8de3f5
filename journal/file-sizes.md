# Files of a sensible size, from small tasks

A join has thousands of small tasks, so that work can be bound late, and each wrote one file. A result of 379 MB was 391 files. With 365
partitions it would have been 140,000. At full size a task writes 2 GB, which is a good file, but 365 partitions would make it 5 MB.

## What was weighed

Only the last of these was built at first. [Larger tasks](#larger-tasks-after-all) followed.

- **Larger tasks for such results.** Three tasks for 379 MB would leave a slow link with a third of the join. It also does nothing about partitions.
- **A worker keeps one file open for many tasks.** A task would not be done until that file closed, so a lost worker would lose all of them, and the
  loser of a race would already be inside a file. The number of files would still be workers times partitions.
- **Store the result on the cluster, and then export it.** Every byte would cross the links twice more, even at full size, where the files are fine.
- **Have the store concatenate the pieces.** S3 can copy parts without a download, but only parts of 5 MiB or more, and each store has its own way.
- **Upload the pieces, and merge the small ones afterwards.** The join, its tasks and its ledger stay as they are. Large pieces are never touched again.

## How it works

A task's first partition is written straight to Parquet, so an unpartitioned join does what it did. Rows of other partitions wait as blocks, in
scratch if need be, since a Parquet writer for each of 365 partitions would not fit in memory. A piece that is large becomes a file. The small pieces of one task are
uploaded as one object, still as blocks, so they cost one request and are encoded as Parquet only once.

Merging Parquet pieces copies their row groups without decoding them. Only a row group of less than 256 KiB is encoded again. So a merged file
has row groups of its tasks' size, which for a small result is about a megabyte.

The leader knows only each segment's bytes and number of pieces. From those it cuts the merging into tasks, and every leader finds the same ones. A task ends by
creating its list of files in the store, unless that exists, so of two racers one counts. Raft holds only the number of lists, and the rows in them must add
up to the ledger's.

## Merging has a price in time

Merged bytes cross the links twice more. A benchmark with links of a few Mbit/s and a small result would pay that for every byte, on the few workers that write
128 MiB each. So where links were the bottleneck, optional merging got 10 s or a tenth of the join's time, and files are smaller or left alone if that is too little.
The small pieces of a partitioned task are always merged, so such a join does pay.

In `s3-calm` with six workers at 16 Mbit/s, a join of 27 s wrote 128 MB as 436 files. Merging them was estimated at 19 s, so they were left, with a warning.

## Figures

7.2 million rows, with partition values spread evenly over every task. One run each, with a debug build on a machine with a load of about 100, so the
times show little. The cluster had six workers on that machine, and wrote to a shared folder.

| 370 MB, into | Files | Seconds | With 30 partitions | With 365 |
|---|---|---|---|---|
| a table of the cluster | 407 | 17.7 | | |
| its `export` | 3 | 3.8, with 2.3 of CPU | | |
| a Delta table | 3 | 21.7 | 30 files, 22.0 s | 365 files, 18.6 s |
| a local folder, with no cluster | 3 | 10.8, with 16.0 of user CPU | 30 files, 24.4 s of CPU | 365 files, 26.5 s of CPU |

Partitioning so costs about half as much CPU again. With 365 partitions and `--memory 32MiB`, the process peaked at 88 MiB and still wrote 365 files.

The full size has only been planned, in the tests of `file_sizes.rs`. With 30,000 segments of 2 GB and up to 30 partitions, nothing is rewritten, and 469 tasks
list the files. Thirty partitions then give 900,000 files of 67 MB, which is many for one commit, and has not been run. With 365 partitions all of the result is
rewritten once, in 153 batches, into about 56,000 files of 1 GiB.

## Two faults that a busy machine showed

A test once found unmerged files and no warning, at a load of over 200. Its logs were not kept. By reading, only the leader that gave up merging knew of it, so a change of leader lost the warning.
The next leader now sees it from the number of files. That covers a result of which nothing was merged, and not one that was merged in part.

The time of a merge was estimated only where links were the join's bottleneck. With starved processors and slow links, a join of 28 s was therefore merged for 118 s on 3 of 20 workers.
Now every result of 32 MiB or more is estimated, from the better of two rates: what links carried, and what uploads moved while they were waited for. The second does not fall when processors are the limit, so a fast
cluster still merges. The allowance fell from 10 s to 5, since a join of 14 s would otherwise have merged for 9. Smaller results keep the old rule, because their rates show mostly latency.

## Larger tasks after all

S3 allows each of 400 workers 8.75 writes a second, and a task makes at least two. With 64 tasks for each worker that is 15 s, however small the join. So a task whose segment is uploaded now has a 16th of the worker's share,
or a third of a thread's if that is less, up to 64 MiB. At that size its file needs no merge. Partitions stay as fine as they were, so the last tasks still shrink.

Coarser tasks cost something at the end. This is the projection, whose store has no limits, for 20 workers with 250 MB and 100 Mbit/s each. Figures are times over the limit, as medians of three seeds.

| Tasks in a share | A task's part of what is left, at most | Zipf keys | Segments | Uniform keys | Segments |
|--:|--:|--:|--:|--:|--:|
| 64, as before | 1/2 | 1.13 | 1,600 | 1.50 | 1,309 |
| 32 | 1/2 | 1.14 | 899 | 1.50 | 697 |
| 16 | 1/2 | 1.17 | 562 | 1.52 | 405 |
| **16** | **1/4** | 1.15 | 678 | 1.51 | 461 |
| 16 | 1/6 | 1.15 | 793 | 1.50 | 517 |
| 12 | 1/4 | 1.16 | 612 | 1.54 | 400 |

`s3-late` was 1.05 times calm with both the first and the third row. More open tasks, or smaller last ones, changed 0.02 at most. So an unlimited store loses about 2%, and [a real one gains far more](round-trips-to-a-store.md).
Files at the standard size have 6 MB on average, which is still small. Files of 32 MiB would leave each worker six tasks.

## The rules in use

As of release 0.2.

**A result that has its input's partitions is written once.** If the big table has folders or Delta partitions of a column that `--partition-by` names, each task
takes one of them and writes one file. Pass the flag for an existing table too, since a join is planned before that table is read. This applies up to about 500 partitions,
and fewer if the tables are tiny or of similar size. Any other partitioned result is written in pieces, of which the small ones are written a second time.

A join into a store has tasks of a 16th of each worker's input or less, and each writes a *piece* for every partition value that it meets. When the join has ended, workers
merge the small pieces, and the progress line says `merging`.

- Merging downloads those bytes and uploads them again. At the rates that the join has measured, it may take 5 s or a tenth of the join's time, whichever is more.
  If it would take longer, the files are made smaller, down to 16 MiB. If that is still too slow, they are not merged, and the summary warns of it.
  The small pieces of a task with several partitions are always merged. So is a result of under 1 MiB, and one that a single worker writes to a folder.
  One of under 32 MiB is merged unless links or the store were the limit, and it would take over 10 s.
- `--target-file-size 512MiB` sets the size, and merges everything below half of it, however long that takes.
- Merging never fails a job. It needs room on a worker's disk for twice what that worker merges at once, which is up to four files' worth. If it keeps failing, or stands still for half of
  `--stall-timeout`, the remaining files are published as they are, and the summary says why. Without `--target-file-size`, no further merge begins after a minute or the join's own time, whichever is more.
  The small pieces of a task with several partitions must still be rewritten, which is then done a few at a time if room is short.

With no cluster, the files of a plain folder may be merged into ones of only 64 MiB, so that each thread has one to write.
