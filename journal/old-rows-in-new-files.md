# Old rows in new files: prints and comparisons

## The problem

A group that lost a file was dropped and joined again. Upstream systems rewrite far more files than they change rows, so a compaction of a fifth of the table doubled a night.
An erasure of one parcel in 2,000 rewrote every file, and cost 1.6 times the CPU of `--replace`. The lost files cannot be read, so only what was remembered of them, or the result, can say what they had.

## The options

Costs are shares of a `--replace`, for a night on which every file is rewritten. They were estimates unless marked.

| Option | First night | That night, beyond an ordinary one | Why not |
|---|--:|--:|---|
| **A print of each file** | 0.02 | 0.13 | It proves equality, and says nothing of where files differ. |
| **Compare the new files with the result, by class** | 0 | 0.3 | It needs the big table's columns in the result. |
| A stored digest for each group and class | 0.15, and 6% more bytes | 0.16 | The first night is already over its bar. Making it in the join takes a second output of each task. |
| Compare row by row, and strike single rows | 0 | 0.75 | Each row is shuffled twice and decoded four times, which is nearly a join. |
| A sketch in the record, such as an invertible Bloom table | 0.03 | 0.13 | It must grow with the differences, and the record passes through Raft. |
| Trust `dataChange`, or Iceberg's `replace` | 0 | 0 | It is a writer's claim, and no proof: [files do change with no commit](bug-k8-a-rewritten-data-file.md). It needs the log since the last night, and would save 0.03 on a compaction of a fifth. |

The first two were built, since each covers what the other lacks.

## The algebra

1. **Print.** A scan that joins a whole split also sums a 128-bit hash of each row, over the columns and rows that the join uses. The record keeps that for each file, with its partition and its count of rows.
2. **Cancel.** Gained files in a partition that has lost some are printed. Lost and gained files with equal sums replace each other, and only the record changes. If the lost ones were of several groups, those become one.
   On the same night other files expire and arrive, so this is a search for two subsets (`refresh/equal_sums.rs`).
3. **Compare.** For a group that still lacks files, one stage subtracts what the result has of the big table from the files that the group would now have. The classes that differ join the dirty set.
   If a class is equal, each of its present rows made exactly one row of the result, so that is still right. A row with no partner makes its class differ, which only costs work.
   A row with two partners would pass for one that the files now have twice. So unless the record proves that no row is repeated, one more stage makes every class dirty that has two rows in the small table.
4. Such a group takes its dirty rows from its files that night, and its `joined_rows` is counted anew.

The differing classes are dirty in *every* group, so the strike, the maps and the join needed no change. The price is that one changed row of a popular key redoes all rows of that key.
So the comparison reports how many rows of the result its classes have, and is thrown away if joining its groups again is cheaper. A backfill that adds 2% of rows is not compared at all, for that reason.

Which gained files belong to which group is a guess, from their counts of rows or from the least hashes in their prints. A wrong guess only makes more classes differ.
Before a fifth of the table is read, about 4% is tried. Otherwise a night on which every row has changed would pay 0.13 or 0.3 before its full join.
The first version sampled single files. A seeded history then went full because that one file had a third of a day, and none of its marks. A sample now has at least four whole partitions.

### The odds

The hash is xxh3, with the seed that each full refresh draws. It is not meant to resist somebody who can read that seed.

| Proof | Bits | Chances in one night at 64 TB | In 10,000 such nights |
|---|--:|--:|--:|
| Equal sums of two subsets | 128 | 2^28 pairs of subsets in each of 2^10 partitions | 2^-77 |
| An equal class | 96, and the exact count | 2^32 classes that differ, at most | 2^-51 |

A row that differs only in being repeated 2^k times more loses k of those bits. The first version multiplied each group's hashes by 2g + 1, so [rows could cancel among three groups](bug-b385-moved-rows-cancel.md). The model missed that, since it had tuples in place of hashes.
The small table's digests have 64 bits, so they remain the weakest link.

### The model

[A model](runs/untidy-nights-model.py.xz) did these steps and [those for lookups](a-changed-lookup.md) on 20,000 histories of eight nights, with null keys, repeated rows and 2, 5 or 2^30 classes. All equalled a nested-loop join. Each rule below was then put in, on 1,000.

| Refuted rule | Histories wrong |
|---|--:|
| Rows are compared as sets | 538 |
| Classes with several partners need not be dirty | 34 |
| A result in which a lookup has repeated a row may be compared | 7 |
| Hashes need no salt for their group | 11 |
| Rows with a null key are never compared | 107 |
| A group that differs may give back its rows | 517 |
| Its count of joined rows can stay | 32 |
| Groups whose files were compacted together can stay apart | 172 |

## Measured

These are local runs of `testbed month --size nights --input-per-worker 40MB --nights 14 --untidy --beside-replace`, in CPU time over the same night's `--replace`. The machine had a load of 110 to 220 on 32 cores, and one `--replace` varied by a third.
The two runs of the new code differ in their builds, and the first had 50 MB for each worker and was checked against DuckDB on every other night. "Before" is 28c7fe00 on a quieter machine.

| Night | Before | Now | Bar | What gains it |
|---|--:|--:|--:|---|
| The first, with 60 days | 1.28 | 1.26; 1.23 | 1.15 | [nothing](cost-of-a-full-refresh.md) |
| The first, with 1,000 days | 1.70, with prints | 1.08 | 1.15 | fewer groups |
| Tidy | 0.22 | 0.27; 0.26 | | |
| Compaction | | 0.32; 0.22 | 0.3 | prints |
| Backfill | | 0.59; 0.37 | 0.3 | nothing: the week is joined again |
| One depot | 1.38 | 0.32; 0.31 | 0.3 | [the lookup's index](a-changed-lookup.md) |
| Recompression | | 0.36 | 0.5 | prints |
| Erasure | 1.60 | 0.70; 0.69 | 0.5 | the comparison |
| A replaced worker; an added one | | 0.30, 0.25; 0.28 | twice a tidy night | nothing was needed on the workers' disks |
| 0.1% new rows | 0.20, with prints | 0.17 | 0.12 | fewer groups |
| The mean of 14, half of them untidy | | 0.30 | 0.35 | |

The estimate for a comparison was too low: it costs 0.43. In the erasure's profile, zstd and the hashing of rows take 11% each, and copying rows to add their partition's value 4%.
Hashing takes about 100 ns a row on that machine, which is 3 to 4% of a first night. A print and its file's description add about 45 bytes to the record.

## What stands in the way

- **Every untidy night includes a tidy one,** whose 0.22 to 0.26 is most of each bar. It reads every page of the big table, the result's keys, and all of the small table twice.
- **An erasure** decodes the new files twice and the result once. Stored digests would spare the result, and rows [taken from it](rows-from-the-result.md) the second reading.
- **A backfill** adds rows of popular keys, so it can only be cancelled row by row, which costs what joining does.
- **A comparison that is thrown away** makes its night dearer than a rebuild, if the sample did not warn of it. Files with no partitions are nearly all in one group, which cannot be sampled.
- **The latest row of each key, and aggregates,** are still run in full. Redoing whole keys would take over half of the rows, since popular keys have new ones every night, and nothing remembers the keys of an expired file.
  Totals by day have a changed key in nearly every day, and `max` cannot be subtracted. Both need hidden partial results, whose making would break the first night's bar.
