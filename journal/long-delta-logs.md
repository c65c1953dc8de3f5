# Long Delta logs

## The problem

After ten nights of `--replace` with 76,000 files each, a table's log is 1.25 GB of JSON, and it had no checkpoint, because only every tenth version got one.
A join of 1,000 rows into that table took 533 s and fetched 55.6 GB on two workers, through a store with 50 ms of latency and 75 MB/s a connection. The bar is 20 s.

The log was read 22 times. Each of a job's three requests (prepare, inspect, publish) opened it two to four times. Each opening downloaded every large commit once to size up
its actions, and once more to find the table's metadata, which is in version 0. Then each question replayed it again.

## Options

| Option | Why, or why not |
|---|---|
| Keep the parsed log on the worker between requests | The three requests go to random workers, and a cache of a table's state must be proved fresh before a commit. Not built. |
| Keep the file actions without their statistics in memory | By arithmetic 300 MB for this log, and no help at a small `--memory`. Not built. |
| Checkpoint by size after the commit, and nothing else | It prevents such a log, but the job that meets one, written by an earlier release or another writer, still pays in full. |
| **Also checkpoint a heavy log before the join** | It needs no state, helps whichever worker is asked next, and helps the table's other readers. Chosen. |

## What was built

1. **One opening for a request** (`delta/opened.rs`). The check after the write opens the log anew on purpose, since it looks for a table that was made again.
2. **Outlines** (`delta/outline.rs`). The pass that sizes up large commits reads 16 at once, and keeps the few lines that are not about files. Every read of the kernel
   whose schema has neither `add` nor `remove` is answered from those. The same pass adds up the names, which had been a pass of its own.
   A line is dropped only if it parses as exactly one `add` or `remove`. Looking at a line's first bytes would be quicker, but would drop a `txn` that shares a line with an `add`.
3. **Long commits are fetched in parts of 4 MiB**, up to 16 at once. On one connection this log takes 17 s a pass, which alone is most of the bar.
4. **Checkpoints** come when the commits since the last one exceed both 2 MiB and that checkpoint, and at the table's own `delta.checkpointInterval`.
   The one before the join is written after every refusal, and never by a dry run.
5. A replacement no longer decodes the statistics of the files that it removes.

So a heavy log is fetched twice by the job that meets it, and not at all afterwards. A table that is only read is fetched twice and not checkpointed.

## Figures

A release build took **39.4 s and fetched 6.1 GB**, in one run on a contended host of 32 cores. That misses the bar. The 533 s were on two cores, so only the bytes compare directly.
An earlier development build took 49 s: about 30 s to the first checkpoint, 11 s to the commit, and 8 s for the checkpoint after it. The kernel parses and writes a checkpoint on one thread,
and 30 MB of it is mostly a week's tombstones. The steps were not timed one by one, and no later job was timed.

## Wrong guesses

- After steps 1 to 5 we expected two passes on each worker, and counted 9.2 GB, which is more than three. The third was the survey of authors, which asked for each whole commit
  and hung up after its first line. It now asks for a range.
- The leader asks a second worker after 5 s, so both write the same checkpoint. That is harmless and doubles the bytes. It was left, since a request that is slow
  and one that hangs look alike to the leader.

## Limits

A checkpoint is held in memory while it is written, and this one needs a `--memory` of about 3 GiB. With less it is skipped, and each request then makes one pass, and one more if it removes files.
Iceberg was not changed or timed: a replacement there reads only the current manifests.
