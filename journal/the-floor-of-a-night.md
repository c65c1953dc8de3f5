# The floor of a night

## The problem

[The month](a-night-at-full-size.md#the-month) costs 0.200 of a full join's time, 0.241 of its CPU and 0.080 of its link bytes. The bars are 0.12, 0.17 and 0.065.
My guess was that fixed waits, polls and round trips between stages held much of the time. It was wrong.

## Where an ordinary night goes

This is night 2 of `testbed month --input-per-worker 160MB --changed-keys-over-room 28`, on af5c619e, under `perf` and with debug logs. It has 20 workers and 3.2 GB, five eighths of the standard size.
It is one run on a busy machine. CPU seconds are counted from samples.

| Step | Seconds | CPU seconds | MB of runs; of files made |
|---|--:|--:|--:|
| Attach the scans, then the parcels | 1.0 | 0.6; 2.9 | |
| Start the client, and plan | 0.3 | 0.2 | |
| Tally, the new keys, and both maps | 1.1 | 7.1 | 163; 16 |
| Lists | 0.25 | 1.4 | 4; 2 |
| Join and strike | 2.7 | 28.1 | 91; 67 |
| Commit | 0.07 | 0.2 | |

From the end of one stage to the start of the next took 13 to 23 ms. During the join the compute threads were busy for over four fifths of the time, and every worker's last scan ended within 0.8 s of the others'. So there is no wait to remove.

| Work, in all steps | CPU seconds of 40.5 |
|---|--:|
| zstd's decompression in the join and the strike. The big table's pages are 4.9 GB. | 8.4 |
| The rest of the compute threads in those two | 9.9 |
| The compute threads in the tally, maps and lists | 5.2 |
| The compute threads in the attach, which decodes each new file's first page of every column | 2.5 |
| The network's threads | 5.3 |
| Reading the kept files back | 3.1 |
| The senders' merging | 2.3 |
| Reading the input | 1.7 |
| All else | 2.1 |

Besides zstd and the kernel's copying, no function has 3%.

## What was changed

Both builds ran the same six untidy nights at once, beside `--replace`, on eight workers and 640 MB. The machine's load was 60 to 280, and one night's CPU time varied by a quarter.
So each cell counts the profile's samples for every 100 in zstd's decoding of sequences, which neither change touches. All nodes had 1,446 before and 1,317 after, the rebuilds included.

| Change | Its functions before | After | Of all CPU |
|---|--:|--:|--:|
| A scan puts a file's partition values into the reader's batch. It had copied every row of every column to add them. | 30 | 0 | 2.1% |
| The same keeps the batch's dictionaries, which packing had to find again. | 67 | 52 | 1.1% |
| Classes use the bulk hashing of the row checksums, in place of a loop of their own. | 15 | 12 | 0.2% |
| A print hashes a dictionary's entries once for each batch. | 12.5 | 11.5 | within the noise |

The rest of the 9% is in no function that I could name, and may be noise. The first two help every join of a partitioned table that has no filter, and so also the `--replace` that nights are compared with.
An ordinary night gains next to nothing, since it copied only its hits. **No bar is met because of them.**

## What was left

| Step | Would save | Why not |
|---|--:|---|
| Attach a file without decoding its first rows | 6% of the CPU | The month's files of parcels have 3 MB, which is about one page of each column. A file of real size would gain nothing, and a damaged one would be refused later. |
| Keep one copy of the small table's map, the lists and the new keys | 5% of the link bytes | A lost worker would then start the night over. |
| Let more waste stand before compacting | up to 9% of the link bytes | The result has only 0.04 to spare under its bar for size. |

## Why each bar is out of reach

| Bar | Figure | What a night must at least do |
|---|--:|---|
| CPU, 0.17 | 0.241 | Every page has a hit, so it reads and decompresses the big table. It also reads both copies back, tallies the small table, and joins 2% of the rows. That is about half of an ordinary night, or 0.11. Over half of all the rest would have to go, and it is spread over hundreds of functions. |
| Time, 0.12 | 0.200 | That is 3.6 s. The month's mean of 113 CPU seconds takes 3.5 s on 32 cores that never idle, and its steps wait for each other. So the bar for CPU comes first. |
| Link bytes, 0.065 | 0.080 | It sends 12 bytes for each row of the small table, and the joined rows twice, which is about 0.05. An ordinary night is at 0.064. The first maps, and the compaction that the bar for size demands, come on top. |
| 64 TB in 300 s | 325 to 335 s | Reading back takes a disk 155 s and the old input 75 s. With its other work it is busy for 290 s. `--trust-reads-within` gives 218 s. |
| The first night, 1.15 of `--replace` | 1.23 | [Its 60 groups](cost-of-a-full-refresh.md) each write a key's partner again. The bar allows four. |
| One depot, 0.3; 0.1% new, 0.12 | 0.31; 0.17 | Each still does the reading of the first row, which does not shrink with what has changed. |
| A backfill, 0.3 | 0.37 | The week is 0.12 of the table, and is joined again on top of an ordinary night. |
| An erasure, 0.5 | 0.69 | It decodes the big table twice and the result once. In one profile the comparison took 11.7 CPU seconds, and the rest of the night 10.9, where `--replace` took 37. Hashing rows was 2.1 of those. |

The steps that would change this are [spare rows, positions and short pages](rows-from-the-result.md#what-is-left-in-order), and stored digests for an erasure. Each changes what a result stores.
