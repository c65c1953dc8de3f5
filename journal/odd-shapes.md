# Wide tables, huge row groups and other shapes

These are single joins with no cluster, on 32 cores with a load of 45 to 130. So the seconds are rough, and the CPU seconds, in brackets, say more.

| Shape | DuckDB | Before | After |
|---|--:|--:|--:|
| 10,000 rows of 5,000 columns | 2.5 (2.6) | 83 (65) | 8.6 (14.6) |
| One row group of 20 million rows, all kept | 5.6 (6.1) | 20 (6.5) | 4.2 (6.6) |
| The same, against 1,000 neighbouring keys | 0.12 (0.08) | 2.6 (0.9) | 1.8 (2.1) |
| A semi join to 200 million rows of ten keys | 0.5 (2.2) | 2.0 (9.0) | 3.4 (5.6) |
| 13,000 files of 20 rows | 2.1 (4.7) | 4.9 (10.2) | 3.3 (6.0) |
| Ten rows | 0.11 (0.09) | | 0.19 (0.06) |
| 30 million rows with unique keys, left join | 2.4 (11.1) | 5.2 (9.2) | 4.3 (8.3) |

## 5,000 columns

An earlier entry has 14 CPU seconds for this, and the case had since become far worse with default settings. The row group needs 100 MB for its pages and dictionaries, and a scan had 22.
The first columns' data pages took the whole reserve, so most dictionaries were spilled, and **each of 50 million values cost a read from scratch**. Three changes were timed together:

- A scan of a wide table keeps its whole workspace, and lends none to the write buffer.
- If a row group of over 512 leaves cannot fit, its data pages are spilled first. They are read back in order.
- A small spilled dictionary is read back whole, once for each batch.

A third of what was left was threads waiting for glibc's ten arenas, so a worker now has one for each 64MiB, up to two for each thread. That alone took 27 CPU seconds to 14.6.

## One huge row group

A split was whole row groups, so one thread scanned such a file. If a side has fewer row groups than there are scanners, the planner now asks for up to 16 parts of each, and the reader divides the rows evenly (`rows/input/parts.rs`).

A flag in the split would have changed stored plans. But no earlier plan has more parts than both the row groups and one for each 64 MiB, so a greater count can mean this.
Each part passes over the other parts' pages by their headers. That reads and checksums the whole row group, which is the extra CPU above, and is why the parts are so few.
It also shows that the headers add up, as it must: no checksum covers them, and a wrong count would shift every later value.

Objects are not cut, since each part would download everything. Nor are nested columns, whose pages do not count rows, or row groups of a GiB or more.

A second review, by a model, compared 24 joins of such files with DuckDB, and found no difference. They had 2.2 million rows in one or two groups, pages from 1 KB to a whole chunk, both versions of page, delta encodings, predicates, and deletion vectors with rows beside each cut.

## Not done

- **Skipping pages by the page index.** It would save only the keys' decoding, since other columns already skip to their hits, and every header must still be read.
- **Dropping a semi join's repeated keys in the scan.** They are in the row checksums and the counts of matches. The join only looks such keys up now, where it inserted them.
- **The serial ends of a join in one process.** Its own cluster starts in about 0.12 s. One thread checksums each input file, and at most three merge the result's files. Those two took 0.7 and 0.8 s of 4.6 in one run of the last shape.
