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

## What could be done

Neither has been built.

- Give files with no partition values a few large groups. The loss of one file then has a larger part of the table joined again.
- Keep no groups, and strike the rows of a lost file as those of a changed key are struck. The result must then say which file each row came from.
