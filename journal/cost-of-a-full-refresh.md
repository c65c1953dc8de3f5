# Why a full refresh costs more than `--replace`

A refresh that joins everything, as on its first night, took 1.3 to 1.9 times the CPU of `--replace`. The first guess was what only a refresh makes: the tally of the small table, its index, and the class of each row.

## The measurement

500 MB of Zipf keys were joined by four workers of two threads and 512 MiB, at cf155d66, on one busy machine. The big table had 28 files. Each figure is one run.

| | Groups | CPU seconds | Result MB | Shuffled MB |
|---|--:|--:|--:|--:|
| `--replace` | | 21.2, 22.3, 22.2 | 396 | 201, 207, 193 |
| `--refresh`, with the files in one folder | 28 | 33.3, 33.8 | 535 | 259, 255 |
| `--refresh`, with the same files under one `day=1/` | 1 | 20.8 | 387 | 201 |

So the guess was wrong: with one group, a refresh costs no more than `--replace`. **The whole difference is the groups.** A file with no partition values is a group of its own, up to a hundred, so that it can expire alone.

No file of the result has rows of two groups. A key's rows, which `--replace` writes together, are therefore spread over up to 28 files, and its row of the small table is encoded and compressed in each.
In the profile, zstd's search took 3.7 times as long, the staging of pages 7 times, and the numbering of distinct values 2.5 times. Blocks hold one group each, so the merging threads took 1.8 times as long.

## How many groups a full join can afford

The files of 480 MB were put under 1 to 56 folders, in their order, and joined by four workers of two threads. Each figure is one run's CPU over that of `--replace`, on a machine so busy that `--replace` itself varied by a fifth.

| Groups | 1 | 2 | 4 | 8 | 16 | 56 |
|---|--:|--:|--:|--:|--:|--:|
| The month, whose keys are mostly of a few days | 0.97 | 1.00 | 1.13 | 1.24 | 1.36 | 1.45 |
| Its result's size | 0.98 | 0.99 | 1.00 | 1.03 | 1.08 | 1.21 |
| Zipf keys, in no order | 0.93 | 1.12 | 1.38 | 1.42 | 1.25 | 1.77 |
| Its result's size | 0.98 | 1.05 | 1.13 | 1.23 | 1.32 | 1.43 |

In the profile of 56 groups, no function had over 7% of the difference. So there is nothing to tune, and a bar of 1.15 allows two to four groups.

## What was built

| The big table | Its groups in a full join | When one loses rows |
|---|---|---|
| has no partitions | The first tenth of its files have their own, and the rest share one. | It is joined again, and more of its files get their own, as far as that night stays near a `--replace`. Three such nights split it all. |
| has over 100 partitions | They grow fourfold from both ends, up to a third of the table: 11 groups for 1,000 days. | It is joined again in groups of at most a hundredth. |
| has fewer | One for each, as before. | It is joined again. |

**The first two defer a cost, and do not remove it.** By arithmetic, a table with no partitions that loses files every night pays about two more rebuilds in its first month than it did. One that only grows, or is only rewritten, never pays.
A backfill in the middle of a long history costs up to half a rebuild, once.

**The third misses the bar, on purpose.** With 60 days in a few groups, each day would be joined a second time before it expires. That adds 0.02 of a full join to the CPU and to the traffic of every night, or 1.3 in all, to save 0.3 once. A backfill of a week would join half the table.

## Choosing between a refresh and a rebuild

A night was full above 60% of new files or of changed keys. `refresh/cost.rs` now adds up shares of a full join: 1.05 for a file that is joined, 0.2 for one that is searched, and 1.3 for a dirty row. They are rounded from the month's nights.
The old rule was wrong for files. A night with 70% new costs about 0.8, and its rebuild at least 1.0. For keys it was about right, unless the small table is large, since a rebuild tallies that again.

## What was not built

Keep no groups, and strike the rows of a lost file or partition as those of a changed key are struck. That meets the bar for every table, and the strike [can now test a second column](a-changed-lookup.md).
But the result must say which file each row came from, and expired rows stay as waste. A table of 60 days would pass its limit of waste within two weeks, and then be joined again whole.
