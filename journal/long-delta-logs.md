# A long Delta log

**The problem.** A stream that commits each minute leaves 43,200 versions in the 30 days for which Delta keeps its log. On a stand-in for S3 with 50 ms a page, an append listed that log ten times: 488 pages and 32 s. `deltalake` opened it with one page.
Reading the code showed a worse case that the script lacked. A job with a `--job-id`, as every nightly one has, also read the first line of **every** entry, to find the names of jobs of release 0.1.

## Listing

| Option | Verdict |
|---|---|
| Let the kernel use `_last_checkpoint` | It fails if that checkpoint has gone or lacks a part, which is why the file is hidden from it. Its own search goes backwards in windows, and was never the cost. |
| Share one listing among a job's steps | Each step lists in order to see what has happened since the last. It would also leave one whole listing. |
| **List from the hint, and list everything unless that shows the checkpoint that is wanted** | Chosen. A hint that is stale, ahead of the log, unreadable or from a table that was made again costs a listing, and changes no answer. |

The guards against erased commits lose nothing. The last 1,000 entries are still read for rivals. A recorded commit before those is now fetched by its name. Of the three kinds of lock files, two sort after the versions, and `.tmp/` gets a listing of its own.

## The names of release 0.1

A commit already records the names that its job has found. It now also records how many versions that covers, in the transaction id `lazyjoin-surveyed`, so only the first job with an id reads them all.
The count is left out if the job found the 1,000 names that one commit may record, or if the table was made again meanwhile. One beyond the table's version, as a clone may inherit, is ignored.
Inferring the count from any receipt would have needed no new record, but a job with a generated name leaves a receipt and surveys nothing.

## Figures

Single runs of a debug build on a busy machine, against the same stand-in.

| | Before | 43,200 versions | One version |
|---|--:|--:|--:|
| An append: pages; seconds | 488; 32 | 19; 2.4 | 14; 1.7 |
| A read: pages; seconds | | 4; 0.6 | 3; 0.5 |

What is left of the difference is the 1,000 first lines, which are now read 32 at a time in place of 16.
**The cost** is one more small read before each listing in an object store, also for a short log.

## What a join opens

As of release 0.2.

Planning reads the log from its last checkpoint, and looks up the size of each file of deletion vectors. `attach` and `--refresh` also look up the version of every file. Planning opens a data file only if the log has no row count for it, or if the
table has no partitions and at most 1,024 files.

A join never opens a file whose partition values rule out its filter. If the join names the table's path, and not a name that was attached earlier, it also skips
files by the log's null counts and by its minimums and maximums of integers, strings, dates and timestamps. Of the other files it reads the footers, and skips
row groups by their statistics.

A log of any length is read within `--memory`. If the names in the commits since the last checkpoint take more than the list limit, at 160 bytes more than
their length, the log is replayed once for each such amount. A checkpoint is decoded by the same bounded reader as a data file.
