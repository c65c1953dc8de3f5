# C8. Long lists of files, the history of jobs and a stream's batches had no bound

## How it showed

On workers with `--memory 16MiB`, whose bound is 80 MiB, a table of 150,000 files took 161 MiB, and a listing of 500,000 objects took 196 MiB.
A Delta table was refused because one commit was larger than 80 MiB. `cat` of a file of 47 kB wrote one batch of 572 MiB.
In 0.1 a coordinator also kept the whole request of every job.

## The cause

A worker built each list whole, several times over: in the search of a folder, in its answer, in the frame that carried it, and in the manifest that it
kept. In a join, each scanned file then took about 600 bytes besides its rows, and a pull for all of them took more. A stream chose one number of rows for all
batches of a file, from the mean size of a row.

## The fix

- **Answers come in parts** of 128 KiB (`protocol/parts.rs`, `worker/parts.rs`). The leader joins and sorts them, and nothing counts until the last has come.
  Listings of stores, Delta logs and Iceberg manifests hand over each file as they find it (`storage/found.rs`).
- **A search of a folder** reads 4,096 names at a time, and keeps only a hash of each file that no link leads through. An attach still lists its folder to the end before it reads a file, and keeps the names compressed.
- **A manifest** travels compressed, and is written and checked in pieces. The file is unchanged.
- **A Delta commit** is sized up line by line, and the kernel reads 16 files ahead and 128 actions at a time, where both were 1,000.
- **A join** keeps about 250 bytes for each file that the worker has scanned. Tiny splits share one codec, their runs are combined like any others, and a pull asks for at most 4,096 splits.
- **A stream** measures each page before Arrow's reader gets it (`client/read/batches.rs`). If a batch of several rows could pass 32 MiB, the row group is read again in smaller batches.
- **The history of jobs** was bounded with [the fix for job ids](bug-a3-job-id-runs-again.md). About 20 bytes for each id that a user chose are kept for good, on purpose, so that it never runs again.

## The tests

`cli/tests/binary/long_lists.rs`, `batches_stay_small_when_the_long_values_come_late`, `a_check_in_pieces_holds_little_and_notices_any_change_or_cut` and
`the_catalog_does_not_grow_with_jobs_whose_names_nobody_chose`. All five cases of C8 hold, and the table of 150,000 files peaked at 68 MiB in a debug build.
Only that case covers the memory of a join of many files, since it takes minutes.

## The lists that the first fix left

- **A Delta log.** `delta_kernel` keeps the name of every file that the commits since the last checkpoint add or remove. Whether a file is live depends only on the actions with its path, so a long log is now replayed once
  for each slice of the paths' hashes, and the kernel sees only that slice (`storage/delta/bounded.rs`). The rules of the replay stay the kernel's. It also fetched a checkpoint's whole row group, so a large checkpoint is read a page at a time.
  A batch has fewer actions if they are long, and a checkpoint that would not fit is not written.
- **Iceberg.** A long manifest is fetched and decoded in parts. A metadata file, a manifest list or a list of delete files that cannot fit is refused by name.
- **Links.** The paths behind links are kept compressed, and are judged in groups that have all the names of their files (`rows/folders/linked.rs`). Of the folders that a search has seen, only hashes are kept.
- **A glob** lists a level of S3, Azure or Google's store a page at a time.
- **Scanned files.** Beyond some thousands, a split whose rows have been spilled is kept in 24 bytes and its encoded report (`worker/runs/served.rs`). With 200,000 files scanned by one worker of 16 MiB,
  the heap fell from 69 to 26 MiB, and the peak of a build for tests from 98 to 61. With 450,000 they were 50 and 74.

The new tests of a checkpoint, a manifest and links in `long_lists.rs` fail without this. The test of a glob and `splits_that_are_kept_cold_yield_the_same_blocks_and_reports` check only that the answers are right.
The tests of Delta and Iceberg, with their trials against Spark, also passed in a build that was forced to replay every log in three slices, to read every checkpoint by pages, and to fetch manifests 1,500 bytes at a time.

It costs time on small workers, which was not measured. By arithmetic, a million files since the last checkpoint are replayed about twenty times at 16MiB, and once at 8GiB. A large checkpoint takes two requests for each page. The parts of a long manifest
are decoded one after another. A table whose log is larger than about half of `--memory` gets no checkpoint from lazyjoin. The new refusals are in [limits.md](../docs/reference/limits.md). No format or message changed.
An independent review then had checkpoints [read by our own reader](bug-new-metadata-kills-every-worker.md#the-attempt-to-break-it), in batches that shrink when actions are long.
`many_long_actions_of_a_checkpoint_are_read_within_memory` is now an ordinary test. That review did not attack the other lists.

## What is still open

These have [since been taken up](memory-of-open-joins.md#long-lists).

These still grow on a worker, outside its budget. Two tests are expected to fail for them, `the_memory_of_scanned_splits_has_a_bound` and `a_level_of_hdfs_is_listed_a_page_at_a_time`.

- About 80 bytes for each scanned file, and 16 or more for each file of the join. A worker that greets a new leader also builds the list of its scans whole, at about 150 bytes each. Less would need another protocol,
  in which a worker is not told of every split.
- One level that a glob lists in HDFS is held whole, since its client has no pages. So is an Iceberg manifest that `--replace-partitions` must write again.
- So is the manifest of a result, in compressed form, and any manifest while `lazyjoin recover` reads it.

## The cost

The protocol has one more event, and a manifest is compressed in it. The leader sorts a long listing, and holds the parts of every answer that is under way.
A Delta log of many commits is read with fewer requests at once. `cat` decodes a page twice when it cannot otherwise show that the batch stays small, and fetches a row group again when it must use smaller batches.
None of this was timed. Tables of tiny files spill to scratch sooner.

## The attempt to break it

An independent review read the parts of answers, the search of a folder and the batches of a stream, for a file or a row that could be lost, repeated or given another's values, and found none.
It streamed 14 files with values of 1 MB or more among short ones, flat and in lists, and each came out whole. A join of 2,500 tiny files, whose listing comes in parts, gave the right rows
though a worker was killed during it. It did not measure the memory of long lists again. Existing tests only follow new signatures.

An independent review checked the new message that `a_delta_log_cannot_fill_a_worker` expects for one endless line. The log is the same, and the test still demands exit code 2, the table's name and that no node ends, so it is as strict.

A later review read tables in parts at `--memory 16MiB`, and found no file dropped or doubled, and no table refused:

- Four Delta logs, each of over 70,000 files that were added, removed, added again and given deletion vectors. They were read 16 times: with no checkpoint, with checkpoints of 16 to 40 MB (classic, in parts and with a sidecar), and while they grew. Spark agreed on the five reads that it was given.
- Four Iceberg tables of 900 partitions, in every format version, with deletes, rewritten manifests and a replacement of partitions, and two tables of pyiceberg, of 3,000 files and of 800 columns. All 30 comparisons agreed.
- Four globs over 3,300 objects in S3, whose levels take several pages.
