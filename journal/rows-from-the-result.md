# Taking a refresh's dirty rows from its result

## The problem

With [maps and lists](maps-and-lists.md) a night fits in memory, but half of its computing is still the scan of the big table's old files. In one night of 768 MB, the compute threads spent:

| Work | Share |
|---|--:|
| The big table's old and new files | 50% |
| The strike | 13% |
| The tally | 10% |
| The join's tasks | 11% |
| The small table, for the join | 5% |
| Maps and lists | 10% |

The result has the same rows, grouped by key, and the strike reads those files anyway. An input may also lie in a store while the result is on the workers' disks.

## The rule

A group *gives back* its dirty rows if its live rows have each row of the big table exactly once. The record proves that by counting: `joined_rows` is what the group's files shipped when they were joined.

| Join | Proof |
|---|---|
| keeps the big table's unmatched rows | No row can be lost, so `live == joined_rows` leaves no room for a repeat. |
| inner, or keeps only the small table's | The same, and every task so far saw all partners of its rows and wrote as many as matched. |

In the throw-away model, trusting the count of an inner join was wrong in 14 of 1,000 histories, since one row can be doubled while another is lost. Trusting every outer join was wrong in 62, and taking dead rows too in 124.

The join stage reads one view, which has the big table's files and then those of the result. A split of the result is read by the result's own schema, with its deletion vector and no predicate.
Columns are matched through the join's leaves and steps (`rows/resolved/given_back.rs`), and any doubt about a type means that the big table is read.
Before the commit, the rows that each group gave must equal those struck from it, by count and by the sum of their classes. Two scans of the stored keys yield those sums.

## Measured

These are local runs of `testbed month --size nights --how left --changed-keys-over-room 28`, on six workers and 768 MB, taken in turn. The machine had a load of 150 to 300 on 32 cores, which raises CPU times, so the first night is there to compare with.
The two builds also differ by the shuffle's bands. Nights 0 and 4 of the second run equalled DuckDB's rows.

| Dirty rows from | CPU s: night 0 | 1, which maps | 2 to 4 | Link MB: night 1 | 2 to 4 |
|---|--:|--:|--:|--:|--:|
| the big table | 98.2 | 32.3 | 19.4; 18.9; 18.6 | 160 | 62; 58; 58 |
| the result | 76.9 | 18.0 | 13.4; 13.6; 15.0 | 97 | 65; 60; 58 |
| the big table | 78.6 | 23.0 | 14.1; 14.8; 14.4 | 153 | 66; 61; 58 |
| the result | 73.5 | 16.1 | 12.4; 12.5; 13.4 | 98 | 64; 63; 57 |

**An ordinary night gains at most a tenth, which is within this machine's noise.** Nearly every page of the result has a hit, as every page of the input had. The night that makes the maps sends a third less, and the maps take about 12 MB in place of 24.

## What was rejected

| Option | Why |
|---|---|
| A separate stage for the rows of the result | It would read and ship the small table once more. |
| Writing an inner join's unmatched rows into the result, deleted from the start | The small table's columns may be required, constraints would see those rows, and a plain reader of the files would too. |
| A second, anti join for the unmatched rows | It shuffles the big table twice, on the first night too. |
| Deciding for each class, by the counts in the maps, and reading the big table for the rest | Dirty classes collide with unmatched keys about 50 times in each file at 64 TB, so every file would still be read. Any key that comes late has that effect too. |
| Striking by positions in the maps, with no reading of keys | It would save the 13%, but nothing would then hold the result's keys against the record each night. It belongs with step 3 below. |

## What is left, in order

Each step is whole by itself. The first is what the month's inner join needs, since a twentieth of its rows have no partner.

1. **Spare rows.** A task of a refresh's join writes the big rows that it emits not at all into a second, hidden file of the group, which is struck and mapped like any other. `is_one_to_one` then counts both kinds.
   That takes a second file in `Written`, `Segment` and the copies, or a hidden piece in a store, and a second writer behind `Emitter::alone`. A group with repeated keys can go on reading the big table.
2. **Positions.** A map of the result gains each run's first row, and its lists become runs. The join then decodes only those rows, and checks that their keys have the listed classes. The strike becomes a union of bitmaps.
   The check of all stored keys moves to the night on which a file is mapped, against the sum that its task reported.
3. **Short pages** in a refreshed result. A prototype hit 24% of pages of 1,024 rows, against 98% today, and took rows in a quarter of the CPU, for 9% more bytes. Only this step reads less from the disks.
4. **The small table's map from the tally's own scan,** which saves one reading of its keys. Keep it for files that have not changed.
5. **Lone rows through lists.** They are all found again once their classes fit in no worker. The maps already have what is needed, under a second set of lists.
6. **One patch file for all old groups.** [The projection](a-night-at-full-size.md) adds 24,000 files a night without it.

## Rewritten files

Maps suit nights on which files are rewritten though few rows change.

- **Old rows in new files.** Map the new files of a group with a sum of row hashes in place of the count, and subtract the same sum of the lost files, which their map must then hold too.
  The classes that remain are dirty in that group alone, and get into its lists. The rest of the group's result stays. That also needs no group for each file, which is [why a first refresh costs more](cost-of-a-full-refresh.md).
- **A changed lookup.** Tally the lookup by its own key, and keep a second map, of the result by that key.
- **A new worker.** Homes move, so maps are searched by their holders, which fetch the dirty classes of those ranges. That costs one more range each, and no map is made again.
