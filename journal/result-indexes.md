# Finding one key in a result

## The problem

Plain folders and the cluster's tables had no statistics, and no result had a page index. To find one parcel among 9.4 million rows, Spark read all 305 MB.

A result is partitioned by hash, and sorted by key only inside each partition. So every row group spans nearly all keys, and its minimum and maximum rule out nothing.
The pages inside it do have narrow ranges. The result is half of a join's traffic, so whatever helps must cost only a few percent.

## What each option gains

This is the join of 400 MB of Zipf data in 512 MiB: 2 files and 67 row groups. Each figure is the mean of 7 keys (5 for Spark), with all columns selected and every answer checked.
Bytes are those of read calls. DuckDB's CPU time is a median on a very busy machine. Spark's parts were switched off by its own options.

| | Size | Spark 4.1: MB, rows decoded | DuckDB 2.0: MB, CPU ms | pyarrow 27: MB |
|---|--:|--:|--:|--:|
| Before | 1 | 305, 9,420,000 | 10.6, 160 | 305 |
| Bounds of row groups alone | 1.0002 | 305, 9,410,000 | | 305 |
| Page index alone | 1.001 | 207, 4,940,000 | | |
| Bloom filters alone | 1.004 | 11.1, 197,000 | | |
| **Both, with pages of 32,768 rows** | **1.005** | **9.7, 121,000** | **5.1, 21** | **305** |
| Both, with 8,192 | 1.010 | 6.9, 23,500 | 4.1, 21 | 306 |
| Both, with 2,048 | 1.032 | 6.6, 6,800 | 3.7, 15 | 311 |
| Each file sorted by key, with bounds alone | | | 7.9, 36 | 14 |

The last row was rewritten by pyarrow, which made it half as large again. Polars 2.2 reads what pyarrow does.

- **Bloom filters give nearly all of the gain.** A key has many rows, so they are cheap: 0.35% here, and 1.4 to 1.8% on TPC-H, where a key has four.
- **pyarrow and Polars gain nothing for a key**, since they use only the bounds of row groups. Sorting whole files would help them, but a file is merged from many tasks, and that would be a second sort of the whole result.
  A partition that is longer than a row group should help them too, which was not measured.
- **`sorting_columns` is not written.** It would be false: a row group holds several partitions, and an outer join's unmatched rows follow each one's pairs. The column index says where the pages do ascend.

## What it costs

Sizes over the previous writer's, with filters and indexes. Partition seeds differ between runs, which moves a size by up to 0.3%.

| Rows in a page | 32,768 | 8,192 | 2,048 | 1,024 |
|---|--:|--:|--:|--:|
| Zipf, 512 MiB | **1.005** | 1.010 | 1.032 | 1.057 |
| Zipf, 64 MiB | **1.007** | 1.009 | 1.027 | 1.068 |
| uniform, 512 MiB | **1.003** | 1.008 | 1.031 | 1.057 |
| uniform, 64 MiB | **1.015** | 1.015 | 1.031 | 1.085 |
| TPC-H, 512 MiB | **1.015** | 1.020 | 1.062 | 1.107 |
| TPC-H, 64 MiB | **1.018** | 1.017 | 1.046 | 1.116 |
| TPC-H of 1 GB, 2 GiB | **1.019** | 1.038 | | |

I first chose 8,192 rows, from all but the last line. On the larger TPC-H, `o_clerk` then grew by 45%, and the comments by 2 to 6%. A dictionary is judged on a chunk's first page,
and a short one probably shows too few of its repeats. Since the filter has already picked the row group, short pages save little, so they keep their length.

CPU seconds for joining 2 GB of Zipf and then 1 GB of TPC-H in one process, with 12 threads and 2 GiB. Release builds alternated on a quiet machine, and DuckDB checked every result.

| Rows in a page | Runs | Before: median, range | After: median, range |
|---|--:|--:|--:|
| **32,768** | 3 | 196.2, 196.0 to 202.7 | 197.6, 194.2 to 205.8 |
| 8,192 | 4 | 209.9, 195.7 to 212.4 | 210.5, 178.6 to 219.0 |

So the cost is 0.7%, which is within the noise. The results were 1.004 and 1.018 times as large.

To keep bounds cheap, numbers are compared without branches and strings by their first eight bytes, and a dictionary page looks only at its distinct strings. Those were not timed apart.

## Wide tables

With 600 columns a merged row group has under 1,000 rows, and the first version made the file 11% larger. Two changes brought that to 5.7%: charging a page's record at its real size, and
keeping only the keys' column indexes where all would be over a 32nd of the row group. The rest is statistics and offset indexes. Wider tables will cost more, and the remedy is longer row groups.

## The rules

| Case | What is written | Why |
|---|---|---|
| A chunk with a NaN | counts, and no bounds or column index | A reader that predates `nan_count` would skip the NaN. |
| A bound of zero | -0 as a minimum, +0 as a maximum | Readers disagree on whether they are equal. |
| A string of over 64 bytes | a prefix, whose last character is raised in a maximum | |
| INT96, intervals, half floats, JSON, geometry, decimals of over 38 digits | counts and an offset index | They have no order, or no `Scalar`. |
| A list too long for one page | no page index in its row group | With an index, pages must begin at rows, and such a page would break the bound on memory. |
| A copied row group | whatever it had, with new offsets | Stored tables of earlier releases have no statistics. A missing count of nulls must not become zero. |
| A key that is not an integer or a string | no filter | Equal floats differ in their bytes, and [DuckDB 1.5 misreads](result-indexes-review.md) filters of binary. For the other types it is only caution about readers. |
| A filter of over a 32nd of its row group | one with 10% false positives in place of 1%, or none | For unique keys in narrow rows it could be larger than the data. |

Filters follow their row group, and page indexes come just before the footer, where readers fetch them in one range. Until then they wait in the footer's temporary file, so memory does not grow with the file.

## Left open

A merge learns the keys from the filters of its Parquet sources. Small pieces of a partitioned result are blocks, so a file that is merged from only those has a page index and no filter.
The keys' names belong in `CompactionTask`, unless [the new layout](result-layout.md) removes those merges first.
