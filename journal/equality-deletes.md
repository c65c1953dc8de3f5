# Equality deletes: sets that remember their files

**The problem.** In an Iceberg table that is fed by upserts, each commit adds a data file and a file of deletes, which applies to every older data file. 100 such commits took 1.7 s to read, 300 took 15 s, and 500 over 40 s.
Workers cached a set of keys under the exact list of its files. No two data files have the same list, so each read all of its own again.

| Option | Verdict |
|---|---|
| Cache each delete file by itself | Nothing is read twice, but each row is looked up in thousands of sets. |
| One set for each key, which grows under a lock | Scans would wait for each other's downloads, and one large table's overflow would serialize them all. |
| An anti join as a stage of its own | The only way beyond memory, but every reader of a table would become a query. |
| **Sets that remember which file had each key** | Chosen. A set serves any split that has some of its files. |

A split reads only the files that no set has. If the newest data files come first, that alone gives a set for each file. So a split also reads again any set that has no more of its files than it was going to read, as a binary counter carries.
A set that fills up in the middle of a file is kept for the files that it has whole.

**A wrong guess.** With that built, a test still counted 25 reads of one delete file. They came from the planner's samples, each of which had a cache of its own. Samples that are taken together now share one.

## Figures

A million rows, and 200 upserts in each commit, on three threads with 8GiB. Release builds on a quiet machine, three alternating runs each; a pair is the median and the worst. The rows were counted.

| Commits | c19fc0fc, seconds | e5e467e2, seconds | Its CPU seconds |
|--:|--:|--:|--:|
| 50 | 0.90 / 0.93 | 0.44 / 0.47 | 0.8 |
| 500 | 27.9 / 28.3 | 1.67 / 1.70 | 4.0 |
| 5,000 | not run | 13.7 / 14.3 | 35 |

So ten times the commits cost 3.8 and then 8.2 times as much. With 2GiB, a debug build took 1.8 times as long for the last row as with 8GiB.

**The cost** is 12 bytes more for each deleted key.

## What is still square

Each scan's order names all of its delete files, which is 12 million names at 5,000 commits. Sending, parsing and hashing those is most of the last row. The cure is to send a job's lists once, and spans in the orders, as the catalog already stores them.
The cache has half of a worker's buffers. With 2GiB the 630,000 keys of the last row barely fit, and some are read again. Far beyond that, the old cost returns.
