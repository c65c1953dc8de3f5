# Partitioning in two levels

## The problem

At 64 TB on 400 workers of 8 GiB, a partition must fit one thread's workspace, so there are a million. A run has 290,000 rows, so its cell for a partition had one row.
Each cell was packed, spilled, cached, gathered and unpacked by itself. [The scale model](benchmarks-for-the-redesigns.md) of that shape cost 2.2 times the CPU of `fast` for each GB, and the cost of a row rose with the tables.

Some figures of the full size decide what is possible. A sender has 160 GB in about 80 spilled runs, and 2.7 GB of memory for them. A task is 12 partitions, and a pull 1.8 MB.
A 4,000th of the hash is 16 GB over the cluster, 40 MB on a sender, and 22 tasks.

## Where to divide

| Option | Why not, or why |
|---|---|
| **On the receiver.** A task is a whole coarse range. | A task would be 16 GB, or a tenth of a worker's share. It could not move cheaply, and the receiver would write and read all of it once more. Not built. |
| A coarse range of only some splits of the big table, with the small side kept as a slice. | Tasks stay small, but a key's rows are spread over many segments. Each repeats the small side's values, so the result grows. Not built. |
| **When spilling.** The write buffer is sorted into partitions on its way to scratch. | It needs no state between pulls. But a spill of 50 million rows has 50 for each partition, and 4 if splits must stay apart. That still falls as tables grow, and runs that never spill would need another way. Not built. |
| No ranges: a format in which each row is one string of bytes, sorted by hash and moved by `memcpy`. | The cost would be flat and low. But the receiver could not unpack a column at a time, and small joins would pay for it too. Not built. |
| **On the sender, when the first pull arrives.** | A range on one sender is small, every row of it is wanted within seconds, and nobody else needs to know. Chosen. |

[Two](merge-at-send-time.md) [earlier](disks.md) entries rejected the last option, since a pull for an odd set of splits, or a retry, would decode a whole range. That is still its cost, and most of the design below limits it.

Because both levels lie within the sender, the plan, the ledger, tasks and the protocol did not change. Binding is as lazy as before.
I had expected to change `Partitioning`, and to align tasks with ranges. Neither was needed.

Pulls did not change either. A task is as large as the receiver's memory allows, whatever the table, so a pull is that over the number of senders: 1.8 MB on 400, and 180 KB on 4,000.

## The design

**Bands.** A scan takes the number of bands from its own memory and the number of columns, up to 4,096. Each pooled row stores its partition's position in the band, in one or two bytes.
To hash the key again would save that 3% of scratch. But rows with null keys, spread keys and the rows of a strike are not placed by their key.

**Frequent keys and long rows are never pooled.** A partition with 64 KiB in a run, or with at least 32 rows and more than chance explains, keeps its own cell. Otherwise one key could make a band of many GB, which all of its neighbours would have to decode.
It also keeps oversized rows out of divisions, and the local hot partitions of the full size, which have over 100 rows in a run.

**A division mixes its splits.** To keep them apart would leave cells of 12 rows at full size. So a pull takes the divisions whose splits it wants, and begins one for the rest.
During the scan each pull asks for what is new since its last one, so these sets nest, and little is divided twice.

**All waiting pulls share the work,** in chunks of up to 2 MiB. No thread is held for long, and a sender that has nothing to send yet says that it is alive.

**A division is only a cache.** Served rows are freed first, then the rows that wait for laggards are spilled. If there is no room for that either, each pull divides for itself and keeps nothing.

That replaced the read-ahead cache, its overflow and its slabs.

**Rows are moved without being decoded.** Runs with bands keep to one frame, widened as need be, unless a fresh one would save an eighth. A division then copies each record as it is, and looks only into the columns that have lanes or text.
Pieces with odd frames, and pulls of keys alone, are unpacked and packed again. A property test holds that both ways give the same bytes.

## What went wrong

- **A count for every partition brought the growth back.** The first version counted each partition's rows as they were staged, to find the frequent ones. With a million partitions, staging then led the scan's own code in a profile, since neither those counts nor the sizes that the leader is told stayed in the cache.
  Rows are now weighed by band first, and the sizes are fetched ahead. Those three steps fell from about 70 ns a row to 25, in two profiles that were taken at different loads.
- **Reads got shorter.** With one band for each division, a small join made 59 read calls for each MB of input, where the old cache made 38. A division now takes in the next bands while memory allows.
  My first rule aligned those spans to a grid. A rescan shifted the grid, and the reads doubled. It now extends into whatever no pull has touched, as the old cache did, and passes that cache's tests with their bounds unchanged.
- **I guessed that dividing pays from 16 rows a cell down.** With decoding it paid only below four. Without, it pays from about eight, and the limit is 20 because reads from scratch get short before that.

## The cost of a row

These are CPU nanoseconds for each row of the testbed's big table, in one sender with one thread (`the_cost_of_a_row_against_the_number_of_partitions`). The machine was shared and busy, and each is one run.
The sender has the memory of `--memory 128MiB`, and runs of 8,300 rows. It scans one file over and over, which flatters the cells of partitions, since their frames agree.

| Partitions | Rows of a run in each | Scan | Light blocks | Dense blocks | With bands, decoded: scan | Light | Dense |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 256 | 32 | 571 | 36 | 428 | | | |
| 512 | 16 | 584 | 46 | 443 | 583 | 197 | 511 |
| 1,024 | 8 | 600 | 54 | 469 | 595 | 204 | 519 |
| 2,048 | 4 | 611 | 65 | 501 | 576 | 171 | 514 |
| 13,834 | 0.6 | 716 | 1,003 | 1,082 | 574 | 194 | 588 |

Cells of four rows are cheap for the sender as long as they can be forwarded, though the receiver then pays for them. Below that, they are repacked, and the cost jumps.

The columns without bands are the new code with pooling switched off, and so without the old cache. They are not release c19fc0fc.

Moving rows undecoded was then timed side by side with decoding them.

| Partitions | Light blocks: decoded, moved | Dense blocks: decoded, moved | Bytes of a row in a run | In a light block |
|--:|--:|--:|--:|--:|
| 1,024 | 214, 118 | 500, 444 | 34.8, 35.8 | 36.2, 37.1 |
| 13,834 | 191, 90 | 615, 523 | 34.9, 35.9 | 36.7, 37.6 |

So it gains 100 ns a row, and its wider frames cost 3% of scratch and of light blocks. Dense blocks keep their size.

The last lines below have the full size's memory and a share of 160 GB, as the same spilled runs named many times over. They did not run side by side. Dense blocks are left out, since those repeats compress.

| `--memory` | Partitions | Scan | Light blocks | Reads for each MB |
|---|--:|--:|--:|--:|
| 128MiB, side by side | 256 | 632 | 42 | 16 |
| | 13,834 | 649 | 96 | 14 |
| 8GiB | 1,024 | 313 | 30 | 1.3 |
| | 1,048,576 | 399, and 535 under a higher load | 108 | 2.3 |

A row now costs about 60 ns more once there are bands, however many partitions those have. Handing on a row takes a read, four copies and four checksums, which would be about 30 ns at the speed of the caches.

## Whole joins

865b6a1b against c19fc0fc, alternately on 32 cores that ran nothing else, with disks in memory and every result checked. The command is `testbed scenario calm --runs 1 --data DIR`, with the same data each time.
That build also has huge pages and the first step on [the receiver](receiver-cpu.md), with the frame writer that was later taken out. So these are not the gain of bands alone.
The host withheld processors unevenly: 3,133, 150 and 126 CPU seconds in the old build's rounds, and 360, 172 and 0 in the new one's. The second pair is the fairest.

| | c19fc0fc | 865b6a1b | Medians | Second pair | Bar |
|---|---|---|--:|--:|--:|
| `real-shape`, Zipf: seconds | 93.1, 81.7, 72.3 | 33.8, 34.5, 25.1 | 0.41 | 0.42 | 0.45 |
| Its workers' CPU seconds | 1,076, 1,032, 956 | 643, 657, 545 | 0.62 | 0.64 | 0.45; 0.65 for this step |
| `fast`, Zipf: seconds | 11.9, 9.5, 9.1 | 8.5, 8.3, 6.6 | 0.88 | 0.88 | 0.65 |
| Its workers' CPU seconds | 227, 221, 214 | 199, 191, 164 | 0.87 | 0.87 | 0.65 |
| `fast`, TPC-H: seconds | failed, 19.0, 18.3 | 17.8, 18.1, 14.2 | 0.96 | 0.95 | |
| Its workers' CPU seconds | failed, 444, 430 | 422, 418, 358 | 0.96 | 0.94 | 0.75 |

The old build's first TPC-H run failed, and its error was not kept. Results are 1.1% larger at the real shape, 0.1% at `fast` and 1.1% on TPC-H.
The new build's quickest run at the real shape sent 14.7 GB, and all others 13.4 to 13.6. Uniform keys were not timed.
The real shape still costs 1.7 times the CPU of `fast` for each byte of input, down from 2.3.

## What is left

- **The scan is now four fifths of the sender's work** with light blocks. In the scale model a third of it is zstd, which decompresses each page about 2.5 times for want of memory. That is 145 ns a row which the full size does not pay.
- A dense block costs 300 to 400 ns a row, nearly all in its encoder.
- A scan still adds every row to the size of its partition, and passes over all sizes for each split. With a million partitions that is 10 ns a row, and 10 ms a split.
- Narrow staging, from [the work that was set aside](work-set-aside.md), was not taken up. It saved a fifth of the scan's own code.

## What it costs

- A sender with too few partitions for bands reads each spilled run for each pull, and leaves reading ahead to the kernel. That was 16 read calls for each MB above.
- A repeated pull divides its whole band again, which at full size is 22 times the rows that it wants. So does the second of two twins.
- Where tasks of different racks ask one sender for different sets of splits, a band is divided once for each set.
- A band must fit a sender's memory for runs, or its rows are written and read once more. So the share that needs only one spill grows with the square of the memory, as in any external sort.
