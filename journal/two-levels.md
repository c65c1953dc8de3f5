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

**Frequent keys and long rows are never pooled.** A partition with 32 rows or 64 KiB in a run keeps its own cell. Otherwise one key could make a band of many GB, which all of its neighbours would have to decode.
It also keeps oversized rows out of divisions, and the local hot partitions of the full size, which have over 100 rows in a run.

**A division mixes its splits.** To keep them apart would leave cells of 12 rows at full size. So a pull takes the divisions whose splits it wants, and begins one for the rest.
During the scan each pull asks for what is new since its last one, so these sets nest, and little is divided twice.

**All waiting pulls share the work,** in chunks of up to 2 MiB. No thread is held for long, and a sender that has nothing to send yet says that it is alive.

**A division is only a cache.** Served rows are freed first, then the rows that wait for laggards are spilled. If there is no room for that either, each pull divides for itself and keeps nothing.

That replaced the read-ahead cache, its overflow and its slabs.

## What went wrong

- **Reads got shorter.** With one band for each division, a small join made 59 read calls for each MB of input, where the old cache made 38. A division now takes in the next bands while memory allows.
  My first rule aligned those spans to a grid. A rescan shifted the grid, and the reads doubled. It now extends into whatever no pull has touched, as the old cache did, and passes that cache's tests with their bounds unchanged.
- **I guessed the point at which dividing pays too high,** at about 16 rows a cell. See the table below.

## The cost of a row

These are CPU nanoseconds for each row of the testbed's big table, in one sender with one thread (`the_cost_of_a_row_against_the_number_of_partitions`). The machine was shared and busy, and each is one run.
The sender has the memory of `--memory 128MiB`, and runs of 8,300 rows. It scans one file over and over, which flatters the cells of partitions, since their frames agree.

| Partitions | Rows of a run in each | Scan | Light blocks | Dense blocks | With bands: scan | Light | Dense |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 256 | 32 | 571 | 36 | 428 | | | |
| 512 | 16 | 584 | 46 | 443 | 583 | 197 | 511 |
| 1,024 | 8 | 600 | 54 | 469 | 595 | 204 | 519 |
| 2,048 | 4 | 611 | 65 | 501 | 576 | 171 | 514 |
| 13,834 | 0.6 | 716 | 1,003 | 1,082 | 574 | 194 | 588 |

Cells of four rows are cheap for the sender as long as they can be forwarded, though the receiver then pays for them. Below that, they are repacked, and the cost jumps.

## What it costs

- A repeated pull divides its whole band again, which at full size is 22 times the rows that it wants. So does the second of two twins.
- Where tasks of different racks ask one sender for different sets of splits, a band is divided once for each set.
- A band must fit a sender's memory for runs, or its rows are written and read once more. So the share that needs only one spill grows with the square of the memory, as in any external sort.
