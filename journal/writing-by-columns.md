# Writing the result a column at a time

## The problem

From the hash join to the second copy, a Zipf row cost about 800 of its 1,599 ns. A profile showed two large parts, each about 130 ns of 2,200 on the machine below, and many small ones.

- **The gather.** The writer took 1,024 rows of every column in turn. A partition is about 13 MB, so nearly every value missed the cache. Strings were then copied, and hashed to find a dictionary again,
  and the small side's values went through all that once for every row that they matched.
- **zstd's search** in `PLAIN` doubles, which must find matches of four bytes across a MiB.

## How it was measured

Three workers of the `fast` size joined 900 MB with TLS and copies, under `perf`. The machine had a load of 35 to 120 on 32 cores, and one build's CPU time varied by a fifth between runs.
So the times below are single runs, and only large ones mean much. Sizes are exact to about 0.3%, which is what the seed of the partitions changes.

## What was built

**`append` takes any number of rows.** The join passes a whole partition, or as much as one column has memory for. Each column is read once in order, to bring it into the cache, and its pages are then
encoded straight from the join's batch. Fewer than 8,192 rows are staged as before, so small partitions still give long pages.

A row group stays open across partitions while its compressed pages fit. If they stop fitting in the middle of a call, the group ends with that call's rows, and each later column goes to the file at once.
That needs no estimate of how well the rows will compress, and it gives wide tables long row groups.

The design had the producer pass vectors with runs and codes, and choose where row groups end. None of that was needed:

- **Runs** are found in the row numbers, once for each side. So every caller gets them, and no signature changed.
- **Codes** are places. A page's places are numbered through a small table, and only one of each is hashed. Integers in a narrow range are numbered the same way. That list of distinct values also serves the statistics and the Bloom filter.

**A page becomes a zstd frame by the quickest of four methods** that is within 2% of zstd's own search, or within 7% on a link that the pulls have measured as fast. Twins always use 2%.
The second page of each kind is a trial, and its choice then serves 8 to 64 pages.

| Method | Suits | How |
|---|---|---|
| stored | random numbers, bit-packed | raw blocks |
| Huffman | dictionary indexes | literals with no matches |
| shaped, for doubles | prices and coordinates | each value is matched with the last one that had the same low 16 bits |
| shaped, for runs | the small side's numbers | one match for each run |
| search | text, lists, and rows that recur in a product | zstd at level 1 |

The middle three give their matches to `ZSTD_compressSequencesAndLiterals`, so the entropy coding is still the library's. DuckDB 2.0, pyarrow, Polars 2.2 and Spark 3.5.10 all read the same rows from a Zipf result.

**The hash join** looks a block's rows up by hash alone, and then compares the keys a column at a time.

## What each step gained

| Step | Measure | Before | After |
|---|---|--:|--:|
| A column at a time, with runs | gather, ns a row: Zipf, TPC-H | 134, 205 | 32, 76 |
| | dictionaries, the same | 55, 83 | 32, 59 |
| | the whole cluster, CPU s: Zipf, uniform, TPC-H | 45.2, 46.0, 77.5 | 37.5, 36.7, 67.3 |
| Reading a column in order first | gather, ns a row | 32, 76 | 17, 55 |
| Matches of doubles and of runs | search and matching, ns a Zipf row | 114 | 64 |
| | bytes of a latitude, a longitude | 5.37, 6.00 | 4.62, 5.30 |
| | bytes of `o_custkey` | 1.07 | 0.81 |
| Matching 256 doubles in three loops | ns a value, alone, with entropy coding | 18 | 15 |
| All, in one process with 1 GiB | bytes a row: Zipf, TPC-H | 32.42, 31.72 | 31.09, 31.45 |
| The same with 64 MiB | bytes a uniform row | 33.75 | 32.51 |

I expected the matcher for doubles to cost 4% in size, and it saves that much. Probably zstd takes many short matches that cost more than their literals.
The lookup by columns, bit packing with constant shifts and vectorized statistics were not timed apart. Nor was the fast link's 7%, which probably changes few pages of these tables.

## What failed

- **Hashing a double's low bytes by multiplication.** The pages were 15 to 22% larger than zstd's. The 15,625 endings of six decimal places are evenly spaced, and two common multipliers sent them to only 5,110 and 6,882 slots of 65,536.
  Their low 16 bits are all different.
- **A matcher for text with no branches,** in four interleaved lanes. It is in the commit "Write the result a column at a time", and the next removes it. On five kinds of text it took 0.8 to 1.6 times zstd's time,
  and its frames were 4 to 10% larger. It waited for the load of each candidate.
- **Cheaper settings of zstd for text.** Longer matches or a smaller table saved under 3% of the time on TPC-H's comments. Skipping positions saved 3 to 7%, for 12 to 22% more bytes.
  So those comments still cost about 190 ns a row, and are the largest part that is left.
- **A dictionary for every column that has runs.** It made Zipf 1.6% larger and TPC-H 4.7%, since an index costs more than a number does.
- **Huge pages** for large buffers. In three alternating pairs, CPU time went from 29.7, 28.1 and 29.0 s to 29.6, 24.0 and 30.9. In the last, zeroing the pages took 97 ns a row, probably because the virtual machine's host had to supply them.
  It may pay on bare metal or in long joins.

## Where the result grew

With `--keys hot-both` on 20 MB, a row takes 7.2 to 7.8 bytes where it took 6.7 to 7.0. `many-to-many` grew by 1%. In one such file, a row group of 222,000 rows had no dictionary for `scan_id`.
Probably the ordinary keys before the hot one make the chunk give it up, and one call now carries so much of the product into that row group.
Tiles whose length is a power of two repeat as bytes when they are bit-packed, and before that change the range was 7.5 to 8.0.
Beginning a row group at the first call whose rows recur changed nothing measurable, and nor did separate entries in the cache of encodings. Ending a call just before a large product has not been tried.

## Threads, faults and copies

A worker had about 110,000 page faults, of which touching its peak memory once explains 80,000. So there was little to gain from keeping more buffers. Switches between threads were the larger waste.

| Change | Measure | Before | After |
|---|---|--:|--:|
| A new segment borrows the blocks' free memory until it is copied, and a copy reads and writes in steps of up to a MiB | ns a Zipf row on the disk threads | 55 | 31 |
| | bytes read for each input byte, of which smaller runs explain 0.2 | 4.52 | 3.66 to 3.76 |
| An input's length, its requests to read ahead and all of a file of 32 KiB need no call of their own on another thread | CPU s for 13,000 tiny files | 33 | 7.6 |

The columnar format came between those measurements, too. Three smaller changes were not timed apart: a piece is sent with one system call, a pool wakes a thread only after it has released its lock,
and a buffer that must move to grow goes where it can grow again.

A segment keeps nothing in memory while the blocks need all of theirs, so a worker with little memory gains less. The network's threads still take about 190 ns a row, with no part over 15.

## 5,000 columns

10,000 rows took 51 CPU seconds where DuckDB takes 2.6, and the result was 421 MB against its 85. I expected the join's writer to be the cause, but 71% was the last merge of small files.
It decoded row groups of about 160 rows, five rows at a time, and had the memory only to write shorter ones. A merge now copies any row group that it could not improve, a wide table is cut into fewer partitions,
and a column is found in its file by a binary search. That took 14 CPU seconds, for 93 MB. What is left is spread over the reader, the blocks and the trials, each of which does something for every column.
