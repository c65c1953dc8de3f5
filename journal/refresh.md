# Refresh: the algebra, and what a night costs

This is the algebra, and the estimates that were made before anything was built. [The second part](refresh-plan.md) says what was built and measured.
Three things differ from what follows: null keys have a class on both sides, lone rows are found from the input and not from the result, and the small table is sieved by the classes of the new files and not by Bloom filters.

`join --refresh` must leave exactly the rows of a full join, for a cost that follows what changed. On [the month](the-month.md) the bars are 0.10 of the time of d6c88c6's full join,
0.08 of its link bytes and 0.10 of its CPU, with a result within 1.25 times a fresh one.

The design is three ordinary jobs and one commit. By the arithmetic below it meets the bars for tables on the workers' disks, with little to spare in CPU and time.
**It misses the bars for S3 with either way of finding scattered rows**, unless workers keep a copy of the big table.

## Words

| Word | Meaning |
|---|---|
| group | Some files of the big table, usually one partition. Every result file that has big rows belongs to exactly one group. |
| class | The top bits of a seeded hash of the key, in the form in which keys are compared. It has log2(small rows) + 9 bits, which is 32 at the standard size. |
| digest | For one class, the wrapping 64-bit sum of a seeded hash of each small row that passes the filter: its key and the columns that the result uses. |
| index | A hidden table of (class, digest). Rows of one class add up, so a night only appends differences. |
| dirty | A class whose digest has changed. A class that is absent has digest 0. |
| strike | To add a result row to its file's deletion vector. |
| lone rows | Rows that the small side emits alone: its unmatched rows, or all of a semi or anti join that has it on the left. They belong to no group. |

## The algebra

Treating a clean key as dirty is always safe, if the same set is used to remove and to add. So a collision of classes costs only work, and nothing stores keys.
A collision of digests is the one way to miss a change: 2^-64 for each changed class, as with the ledger's checksums. The seed is drawn at each full join, and is not meant to resist somebody who can read it.

1. **Tally.** Sum the small table's digests by class, and subtract the index. What is not zero is the dirty set D, and is also the night's addition to the index.
2. **Compare files.** A group that has lost a file, or has one whose deleted rows differ, is *dropped*: all its result files go, and its present files count as new.
3. **Strike.** In each remaining result file, strike the rows whose class is in D. A file with no live row goes.
4. **Join** the small table with the new files, and with those rows of the other files whose class is in D. This emits everything but lone rows.
5. **Lone rows**, only for the joins that have them. Let A be D, plus the classes of the live rows in dropped files, plus those in the files of step 4. Strike the lone rows in A.
   Then semi- or anti-join the small rows in A with the keys in A of all live rows in all groups, old and new.

| Join | A group's files hold | Lone rows |
|---|---|---|
| inner | pairs | |
| outer, keeping the big side | pairs, and unmatched big rows | |
| outer, keeping the small side | pairs | anti |
| full | pairs, and unmatched big rows | anti |
| semi or anti, big table on the left | the big rows that it keeps | |
| semi or anti, small table on the left | hidden: the keys of the big rows that match | semi or anti |

- A big row whose key can match nothing, because a part that is not null-safe is null, has no class. It is never struck or taken. Small rows always have one, since such a row may be a lone row.
- Files always store the key. If `--select` omits it, or it is computed, or the table's type cannot hold it exactly, they get hidden key columns, which the table's schema does not name.
- Hot keys need no rule, since step 4 is an ordinary join. New scans never make a key dirty.
- A dump or a compaction of the small table, or another filter on it, changes only the digests of the rows that differ.
- Compacting the result is dropping a group on purpose. There is no second mechanism.
- A compacted group of the big table is joined again. That can be saved by keeping a sum of row hashes for each file: if a group's lost and gained files have equal sums, only the record changes.

The first design kept a count of big rows for each key, to decide lone rows. That cannot work as stated: an expired file is gone, so nothing says which counts to lower. Step 5 reads those keys from the result.

### The model

A throw-away Python model did these steps on 6,000 seeded histories of 10 nights, and all 60,000 results equalled DuckDB's as multisets.
It drew the kind of join, the big side, filters, null-safety, both ways of finding rows, and 2, 5, 16 or 2^32 classes. Keys had two nullable columns, with one hot value and many duplicates.
Nights added, expired, moved, copied, compacted and overwrote files, grew and restored deletion vectors, and changed, shuffled or emptied the small table.
Tables had a few dozen rows at most. It did not model types, hidden columns, faults or commits.

Each rule below was then put in, on the first 1,000 histories.

| Refuted rule | Histories wrong |
|---|--:|
| A file is known by its name | 362 |
| Equal files count once | 245 |
| Deleted rows are compared by their number, as `Table::digest` does (a restore breaks it) | 8 |
| Lost and gained files cancel if they have the same *set* of rows | 37 |
| A digest is over distinct rows / is an XOR | 141 / 93 |
| A digest leaves out the key / rows with a null key | 26 / 136 |
| A digest is taken before the filter, and the filter may change | 216 |
| Only classes that exist tonight / on both nights can be dirty | 370 / 539 |
| Striking uses a larger set than taking | 280 |
| Striking gives null keys a class, and taking does not | 46 |
| Dirty rows are also taken from the new files | 332 |
| A vector holds only tonight's strikes | 542 |
| Taking from the result includes dead rows / needs no unmatched rows / ignores duplicate small keys | 85 / 73 / 65 |
| A leaves out dropped files / all but a group's first file / the new files | 97 / 12 / 102 |
| Lone rows are decided against tonight's files alone | 64 |
| Lone rows are decided by class, and not by key | 163 |

One suspected fault was never wrong: counting dead rows as present in step 5. A struck row's key still has big rows, unless its whole group went.

## What a night touches

I stepped the generator through 31 nights at 1.28 GB (seed 1, one run), and followed every key of every group. **All figures here are multiplied by four, to the standard size.**
Result bytes are 32.2 a row and 50.3 for each distinct key of a file, from d6c88c6's join of one day. Files of 1,600 and 14,000 rows were 10% above and 2% below that.

| Mean of nights 1 to 30 | Rows | Result MB |
|---|--:|--:|
| The tables | 123 million scans, 8.4 million parcels | 5,080 in groups |
| Dirty classes: 19% updated, 38% new, 43% deleted or expired | 339,000 | |
| New and late scans | 2.06 million | 89 |
| Old scans with a dirty key | 518,000, which is 0.42%; 790,000 at worst | 19 |
| The same on night 31 | 4.3 million | 140 |
| One group joined again | 2.0 million | 81 |

Groups make the result 1.33 times as large: 60 times one day's 21.7 MB, against 979 MB for the whole join at 1.28 GB. With the small table sent 3.6 times, the first night sends about 1.3 times a full join's bytes. Its bar is 1.5.

### Finding dirty keys

Every parcel file is new each night, so `rewritten` and `dumped` cost the same here.

| Option | Stored MB | Sent each night, MB |
|---|--:|--:|
| Keep a copy of the small table, and join it with the new one | 320 | about 790 |
| A 128-bit key hash and a 128-bit digest | 270 | about 780, if shuffled and stored anew |
| Class and 64-bit digest, stored anew: 9.4 bytes a key, or 10.0 from one of 20 senders (both measured) | 79 | 240 |
| The same, appending differences, and built anew once those are half of it | 79 to 120 | 190 |
| **The same, with each task where its part of the index lies** | 79 to 120 | **90** |

A digest for several keys saves nothing on the wire, since each sender has one of them. Comparing a file with its predecessor fails on dumps, and on files that land on other workers.

### Deletion vectors, and compaction

Nearly every result byte lies in a file with a dirty row, every night. So rewriting files costs a full result. The vectors of all files are 6 MB after 10 nights and 13 MB after 30.

| Size with index, over a fresh result without one | Night 0 | 10 | 20 | 30 | Groups joined again |
|---|--:|--:|--:|--:|---|
| No compaction, or **a limit of 1.23** | 1.015 | 1.078 | 1.129 | **1.180** | none |
| A limit of 1.12 | 1.015 | 1.078 | 1.117 | 1.119 | none until night 18, then 1.25 a night |

So the month needs no compaction, and **its means flatter a longer run**. The limit is reached near night 40. After that I expect about half a group a night, at 160 MB of traffic each.
The rule is to drop the group with the most waste times youth, leaving out the five newest, which are still changing. Each group gains one small file a night, about 1,300 by night 30.
A join with the small table on the left of a semi or anti join will miss the bar on size, since its hidden files can outweigh its result.

### Scattered rows

*From the input* scans the big table's key column, and decodes the rest for hits. *From the result* reads the rows that are struck. It also needs the unmatched big rows, in hidden files,
and works for a group only if its files hold each big row once.

| Rows in a page or row group | 256 | 1,024 | 4,096 | 20,000 |
|---|--:|--:|--:|--:|
| Share of the result that has a dirty row | 19% | 46% | 85% | 99% |
| The same for updated keys alone (night 20) | 10% | 22% | 54% | |
| Size in row groups of that many rows, by pyarrow | | 1.15 | 1.05 | 1.02 (16,384) |

The guess of a tenth forgot the parcels that expire while late scans still name them. It also forgot requests: at 256 rows, 90,000 hits in nine columns are 800,000 GETs a night.

## Against the bars

The full join takes 28.4 s, 6,250 MB and at least 334 CPU seconds. So a night has 2.84 s, 500 MB and 33 s. A job's fixed cost is [0.06 s](benchmarks-of-release-0-1.md#small-joins-and-rows-that-need-not-move).

| On the workers' disks, from the input | Link MB | CPU s | The CPU comes from |
|---|--:|--:|---|
| Tally | 90 | 2.6 | DuckDB reads and hashes a parcel in 248 ns |
| D to 20 workers, its class column alone | 14 | | |
| Strike, and the vectors' second copy | 10 | 3.5 | pyarrow reads the result's key in 24 ns a row |
| The big table's keys | | 7.1 | DuckDB reads and hashes one in 58 ns |
| Its other columns, since every page has a hit | | 9.5 | 77 ns to decompress, from the roofline; 16 s if decoded too (pyarrow: 130 ns) |
| Checksums of what is read | | 4 | a guess |
| Shuffle: big rows 72, small rows 18, Bloom filters 16 | 106 | 4.2 | a guess for the new data path; 10.5 s with today's |
| Second copy of the new files | 108 | | |
| **Sum, with 4% for headers** | **340, or 0.055** | **31, or 0.093** | 44, or 0.13, with today's scan and data path |

The CPU rates were taken on a very busy machine, with other programs' code, so trust them to a third.

- **Link bytes** have room: 0.071 if the index is shuffled too, and 0.013 more with steady compaction. Both together miss.
- **CPU is thin.** It needs the new data path, and a scan that decodes only hits. Taking from the result would save the 7 s of keys.
- **Time is thin.** The bytes take 1.55 s and the CPU 1.0 s on 32 cores, so 2.7 s if nothing overlaps, and 3.2 s if the index is shuffled. The new day's tasks should run while old files are scanned.
  An attach hashes every file, and is in neither side's time.
- **Dumped parcels** cost the same, against bars that are 1.5 to 2 times as wide.

In S3 a full join moves about 11,400 MB, so the bar is 2,280. A night needs 1,420 before any scattered row: parcels twice 640, the result's keys 270, the index 100, new scans 80, shuffles 200 and uploads 130.

| Scattered rows in S3 | Link bytes over a full join | GETs for them |
|---|--:|--:|
| From the input | 0.54 | few |
| From the result, in whole column chunks | 0.51 | few |
| From the result, in row groups of 1,024 | 0.32 | 55,000, and 120,000 for keys |
| From the result, in pages of 256 | 0.19 before the requests' own bytes, 0.26 with 1 kB each | 800,000 |
| **From copies of the big table's objects that workers keep** | **0.13** | none |

Only the last meets the bar, and only on a cluster that outlives the night and has disk for the table. A cluster for one job saves about half, or two thirds with small row groups.

**At full size** two terms grow with the number of workers. D is 4 billion classes, or 8 GB for each of 400 workers, in memory and 73 s of its link. Bloom filters cost more than the small rows that they save, so all 2.9 TB of those travel.
That makes about 9.7 TB, or 0.11 of a full join, and 220 s of the links. So five minutes is within reach only with workers of about 32 GiB.
The remedy would be result files that each hold one range of classes, so that a strike needs only that range of D, with rows taken from the result. It is not designed here.

## Options not chosen

| Option | Why not |
|---|---|
| Inherit cells of the last ledger | A scattered update touches every cell. It would also freeze the seed, the partitions and the numbers of splits. |
| One patch file a night for all groups | It saves small files, but needs a hidden group column, strikes on expiry, and a compaction of its own. |
| An index of positions beside each result file | Merging and partitioning move rows. The key column is always right, and costs 3.5 s. |
| Equality deletes | Delta has none, and PyIceberg refuses them. |
| A job that marks the input's rows before the join | The join would need no change, but keys are read twice and no scan overlaps the shuffle. |

## The rules for groups, maps, versions and kept files

As of release 0.2.

The *big* table is the one with more bytes at the last full refresh. Its files are put in *groups*, one for each partition, and every file of the result holds the rows of one group.
Beyond 100, neighbours share one, and most so in the middle of the table. Without partitions, most files share one, which is split a little more each night on which it loses rows.

Every worker gets the changed keys while they take under about a twelfth of its `--memory`, at 4 bytes each. With 8 GiB that is 150 million.
Beyond that, the refresh keeps *maps* of which files have which keys, and each file's scan gets only a list of its own changed keys. `refresh_reason` then ends in "found through maps".

- The first such night maps the big table and the result. That doubles its CPU time and triples its traffic. Later nights map only new files, and cost about what they would with ample memory.
- The maps take up to about 3% of the result's size. One that is lost or out of reach is made again. They are deleted once a night's changed keys would fit in a worker four times.
- A scan holds up to one key for each 150 bytes of its thread's share of `--memory`. A file with more changed keys is read several times.
- If the join emits rows of the small table alone, such a night finds all of those again, for about a quarter of a full join.

This holds for the data files, delete files and deletion vectors of the inputs, of lookups and of the result. For a Delta or Iceberg input or a list, it takes one request for each file, which the workers share.
A file that one worker cannot see is asked of up to three. If none can, or the store fails on it for half of the stall timeout, its version stays unknown.

Changed keys have rows in nearly every page of the big table, and of the result. So workers keep what a refresh has downloaded from S3, Azure or Google's store, and the next refresh scans each part where it is kept.

- The copies lie under `--data`. They take at most half of the spare `--scratch` or disk beyond 1 GiB, and give way when other work needs room. So give the workers together three times the big table.
- A copy goes a few refreshes after its file has left the table, at the next full refresh, after eight days unused, or when its worker stops.

If a copy is damaged, or its holder is down, failing or silent for 3 s, the file is copied from the other holder first, so that refresh takes longer. If there is nowhere to put the copy, the refresh fails at its stall timeout, and the table stays as it was.

If a file turns out to have lost both copies, the same job starts over and makes only that part again. A second loss, or that of the index, makes it join in full. Holders count as lost once they are down. While over half of the workers are away, the job waits for them
until they have been silent for a minute, or for half of its stall timeout if that is less. It goes on waiting only if the workers that are left could not keep two copies.

An `unchanged` refresh records its `--job-id` in one small file under `_lazyjoin/unchanged/`, so that no cluster runs it again.
