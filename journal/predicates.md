# Predicates, selections and hive-style folders

## The problem

A nightly join wants one day, some of its rows and a few columns. Whatever drops rows touches invariant 5: a second
scan, on any worker, must find the same totals. And the plan is cut by sizes, which a predicate makes wrong.

## Evaluating

DataFusion's expressions were not tried, for their build time. `sqlparser` parses, and its tree is at once reduced to
a dozen operations. What is not named there is refused. So determinism rests on a list of what is allowed. The list
of clocks and dice only makes the error better.

Rows here are [leaves, not Arrow arrays](leaves-not-arrow.md). Only the columns that a predicate reads are turned into
arrays, a batch at a time. Passing rows are copied out of the leaves, so payloads are still never interpreted. Rows
that fail count as dropped, and the ledger needed no change.

Arrow's kernels are not SQL in five places, and each is mended: floats are ordered by their bits, casts to integers
truncate, `LIKE` escapes with a backslash, numbers can be cast to dates, and both sides of an `AND` are computed. For the
last, rows that are already settled are made null before any kernel that can fail.

Statistics are trusted narrowly. Writers leave NaN out of a float's limits, so the greatest is used only when the
footer counts no NaN. The older fields compare bytes as signed, and INT96 has no order.

## What it saves

One process, two threads, 241 MB of scans (6,262,354 rows) and 16 MB of parcels. User CPU seconds, three runs each, on
a machine whose load was about 100 on 32 cores.

| Join | CPU s | Scans expected to pass | That pass |
|---|---|--:|--:|
| plain | 9.1–10.0 | | |
| a predicate that every row passes | 9.8–11.5 | 6,262,354 | 6,262,354 |
| `scan_id % 10 = 0` | 3.3–3.4 | 626,582 | 626,822 |
| about a tenth by `scanned_at`, where row groups are skipped | 1.9–2.1 | 679,136 | |
| `note LIKE '%neighbour%'` | 2.0–2.5 | 31,566 | 31,872 |
| `--select` of three columns | 2.7–2.9 | | |

With no predicate and no label, batches pass untouched, and nothing is surveyed. Seven runs of the plain join in turns
had a median of 9.9 s before this change (8.9–10.8), and 9.3 s after (9.2–10.1). That is noise.

With an allowance of 6 MiB, a scan with a predicate over text peaks at 5.2 MiB in `tests/memory.rs`, as one without does.

All columns of a row group that is read are decoded, even where no row passes. Decoding the predicate's columns first
would need pages to be skipped, and was not built.

## Planning

Which side is big, whether the other is sent to everyone, and how many partitions there are all follow from what is
shipped. So workers first survey up to 32 splits of each side: the footer, and the predicate on 32,768 rows. Keys are
sampled after that, through the predicate.

The two errors are not alike. A side that is taken for too large costs some small partitions. One that is taken for
tiny is sent to every worker. So unsurveyed splits are sized as if one more survey had kept every row.

Placement took unscanned splits to be like scanned ones. Under a predicate the empty ones finish first, and the join
would look empty. Now the plan sizes the rest, and scans only give its shape. This was found by reading, not by a run.

## The dry run's time

It is bytes over the links' rates, with a result as large as its input. Four workers, each capped at 40 Mbit/s:

| Join | Foretold | Took | Shuffled: foretold, found | Copied: foretold, found |
|---|--:|--:|---|---|
| plain, 60 MB | 5.3 s | 4.5 s | 45.3, 32.4 MB | 60.5, 49.5 MB |
| half the rows, four columns | 0.9 s | 0.8 s | 7.7, 6.0 MB | 10.2, 4.8 MB |

It first said "at least", since it leaves out all but the links. That was wrong: on this data, blocks and results are
smaller than their input. It now says "about". Rates are forgotten after 30 idle seconds, so it falls back on the latest
join's summary.

## Folders

A label is kept beside its file in the table, as the folder spells it. No file is rewritten. The leader drops the files
whose labels fail the predicate, so they get no splits.

Types follow DuckDB 2.0.1, which was asked about 26 sets of values. `01` is text to it, and so is a timestamp with an
escaped colon. It also takes labels from the whole path. That was not copied: `scans/day=X` joined to `parcels/day=X` would
then clash on `day`. And where files differ in their labels, this is an error here, as it is for stored columns.

At first only `*.parquet` was taken from a folder. Hive, Impala and Trino use other suffixes or none, so a folder that had
both kinds lost rows with no error. To take every visible file, as Spark does, would fail on a README, and would count
`0.parquet.bak` twice. So a file of any other name is judged by its first four bytes, and one that is named like a backup is
refused. In S3 that is one more request for each such object, 64 at a time. It has not been measured on a large listing.

## Evidence

`predicates.sql` has the expressions that are run through the binary and compared with DuckDB. The random joins have
random predicates and selections, and 180 seeds of them passed in one process. Three chaos clusters with predicates and
selections ran 49 joins with no violation, 11 of them with a hot key cut. Such clusters have numbers of their own, so
earlier seeds do what they did.

`predicate/tests/random.rs` checks that a verdict does not depend on the batch, that bounds rule out no passing row, and that
nothing panics. It runs 30,000 seeds. It was once run with 2,500,000, of which 333,671 were well typed, and found nothing.
