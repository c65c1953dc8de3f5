# Tables that strain a worker

## The problem

The budget held on nightly data. `testbed trial memory` then tried tables made to break it, through the real binary, at
`--memory 16MiB`, where the bound is 80 MiB. Eight cases passed the bound, and one could not finish. Each figure is one run on a
busy machine. The full table is in [docs/benchmarks.md](../docs/development/benchmarks.md).

| Case | Peak MiB before | after | CPU s before | after |
|---|--:|--:|--:|--:|
| one row group, DuckDB's newer encodings | 89 | 47 | 14 | 12 |
| giant dictionaries | 126 | 52 | 14 | 57 |
| giant BYTE_STREAM_SPLIT pages | 182 | 51 | 13 | 16 |
| giant delta pages | 97 | 51 | 14 | 16 |
| 600 columns, DuckDB | 151 | 60 | 184 | 196 |
| 600 columns, pyarrow | 530 | 61 | 147 | 253 |
| blobs, in dictionaries | 112 | 76 | 23 | 26 |
| blobs, plain | 128 | 72 | 27 | 28 |
| input of 200 times memory (it held, narrowly) | 77 | 69 | 551 | 795 |
| a hot key, and a quarter of the scratch | failed | 54 | | 100 |

## Pages: one shelf

The first six have one cause. A page is streamed, but a dictionary is read at random, a split page at eight places at once,
and 600 streams are too many. So a page that outgrows its column's share borrows from a reserve of 6 MiB. When that is gone,
it is decompressed to scratch, with a checksum for every 248 bytes, and read from there (`rows/input/shelf.rs`).

Opening one zstd stream for each lane was not built: eight windows are 21 MB. The price of the shelf is a system call or two for
each look-up in a shelved dictionary. That is most of the CPU on 600 columns.

A wrong guess: that the shelf would be enough for wide tables. They still took 86 MiB, and memory rose steadily through the scan.
Every run had its own codec, with an entry for each column. Now a codec serves runs until it has encoded 256 times its size.

## Long rows: one at a time

No share can hold an 8 MiB row at 16 MiB, let alone one in each thread. Three things brought it within the bound:

- A thread that meets such a row waits for the process's one *overdraft* before it loads it. Merges have a second one, so that a
  long scan cannot starve the links.
- There are fewer copies. A long row is merged by itself and compressed in place. A pair of them is written a column at a time.
- A long block waits for its receiver on scratch. Otherwise every slow peer would hold up one or two in memory.

The margin is thin: runs of the same two cases gave 68 to 76 MiB.

## Indexes

The indexes of runs stay in memory, and grow with the input. They may now pass their shares by 10 MiB. After that the scan
reports full scratch, and the window is halved. At 200 times memory, the run took 44% more CPU, presumably for that reason. Coarser indexes would avoid the
second scan, but make every pull read more. They were not tried.

## A partition larger than scratch

The window was a span of partitions, halved until it fitted. A key with 40% of the rows never did. The window is now a cover, sized
from what the scans have found, so it can be some splits of one partition. In an outer join one claim needs every key of that
partition. For it, the other splits are scanned for their keys alone, and a hot key takes about a byte in a run.

## What was left

One key with wide rows on both sides gives 7 times DuckDB's result. The writer already uses a dictionary. But a row group holds only
the few blobs that fit in memory, so the next one stores them again. Doing better needs a dictionary page that is written
straight to disk, and readers would then have to hold all of it.

## Other writers' files

`testbed trial writers` passes 73 kinds of file from pyarrow, DuckDB, Polars and fastparquet through a join. pyarrow and DuckDB
must each read from the result what they read from the input. No value was wrong. There was one surprise: decimals of over 38 digits
were widened to 32 bytes. DuckDB reads those as doubles, and read other doubles from the wider form. They now keep the usual width.

## Link-time optimisation

Fat LTO with one codegen unit took 58.5 to 61.4 CPU seconds for a join of 1 GB, against 59.9 to 61.8, in three runs side by side. Its
build took 6 min 42 s against 2 min 52 s, on a busy machine. One codegen unit for `rows` alone gave 59.5 to 61.7. Neither was kept.
