# The columnar data path

## The problem

At the `fast` size a join was bound by processors, and took 3.4 times its links' limit. A row was packed for its run, unpacked, entropy-coded for the wire and decoded again, even when a worker pulled from itself.
Reading, routing, checksums, runs and blocks were about 800 of 1,599 ns for a Zipf row. A columnar prototype needed 458 ns in all, but it had no memory bound or row checksums, and sent 1.7 times the bytes.

## What was built

Runs, spills and *light* blocks hold the same bytes: *pieces* of bit-packed lanes, whose widths, bases and dictionaries are in a *frame* that many pieces share (`rows/piece/`).
The earlier block encoder stays as the *dense* level, for slow links. Granules, the write buffer, the read-ahead cache, the spool, routing and the row checksum's function did not change.

Bytes over the input's, from the ranges in one row group of each table:

| | Lanes of whole bytes | **Lanes of bits** | Of that, text | Packed rows | Dense blocks |
|---|--:|--:|--:|--:|--:|
| nightly, uniform | 1.23 | **0.88** | 0.08 | 1.07 | 0.66 |
| TPC-H | 2.28 | **1.99** | 1.31 | 2.4 | 0.92 |

A general compressor is a poor buy: in the prototype, LZ4 saved 14% of the bytes for 33% more CPU.

### Pieces are tiny, so nothing works a piece at a time

A cell has about 64 rows at `fast`, under 20 at `standard`, under 3 in a fleet of 400, and little over one at full size. The prototype's 80 bytes of headers would add 85% in the fleet. So a piece has only a row count,
and both packing and unpacking handle one column of all pieces at a time.

The plan was to sort row numbers and gather. But once the frame is known, so is every piece's size and place, and a lane can be *scattered* in the order of arrival, with a cursor for each piece.
These are ns a row for ten lanes of 262 bits, in a throw-away program, as medians of 21. The two gathers would need a sort on top.

| Rows, partitions | **Scatter** | Scatter, cursors first for eight rows | Gather, piece by piece | Gather, without branches |
|---|--:|--:|--:|--:|
| 32,768; 1,024 | 16 | 14 | 16 | 19 |
| 131,072; 1,024 | 21 | 17 | 51 | 49 |
| 131,072; 65,536 | 30 | 32 | 93 | 51 |
| 400,000; 300,000 | 141 | 119 | 120 | 76 |
| 4,096; 1 | 11 | 12 | 9 | 13 |

Scatter wins except at full size, where every field misses the cache. Cells that hold several partitions would mend that, and are not built.

In the engine the same loop took 45 ns, with 74% of its samples on the one load. One row in 16 begins a cache line, which is too few for the misses to overlap, so each lane now prefetches its lines.
The compiler had also fused its two words into one unaligned vector, and each fresh page faulted twice, since it was read before it was written. Cells of 24 rows cost the same as cells of 64, within the noise: the scan gained what the merge lost.

Most lanes have since become fields of [a record for each row](cpu-budget.md#records), which is scattered once.

### Frames

A frame is exact, so numbers need no escape. Floats have one, since a single NaN would otherwise cost a whole run its decimals.
A frame of 5,000 columns is 280 KB, and a tiny file's run is smaller than any frame. So an exact frame is made only once runs of 256 times its size have paid for the last.
Until then the last is *widened* to fit, which at least doubles a lane's range and so soon ends. Unchanged groups of columns are shared. Dictionaries are paid for in the same way (`run/habits.rs`).

### Forwarding is the usual way

The plan was for a sender to unpack its cells and pack one large piece, because a frame for each cell would add 6%. But only the timestamp's form differs from run to run, if a run keeps each form that is as narrow as its own.
So a light block states forms by column, only where they change, and its pieces are copied untouched. They are repacked only behind a filter, for keys alone, or if frames and dictionaries would add over a tenth, as the small side's cities do.
A first rule forgot that repacked blocks need forms too, and cut a table of 5,000 columns into blocks of a few rows.

### Dictionary codes

A second kind of column would have changed every consumer of `Batch`. So **a place is the code**: a column's `data` may begin with a copy of a dictionary, and code that knows nothing of this stays right.
Entry 0 is the empty string at place 0, which is a null's word, so loops over codes do not branch on nulls. The reader shares a column chunk's dictionary if it is small, a scan translates that to the worker's once for each entry,
a light block carries that whole, and the join's batch begins with that of its first block. Dense blocks give the join no codes.

Each side hashes an entry's own bytes, the scan before any translation and the join after the last, so the row checksum still shows a wrong code. Twins may get different levels and dictionaries, since `reproducible::sort` lays each batch out afresh.

## The level of a pull

Light wins once its extra bytes cross the link sooner than the processors could do the dense work. By the first profile that is 0.55 Gbit/s for each compute thread. `fast` has 1.0, `middle` 0.33 and `standard` 0.05.
Throughput cannot decide it, because dense pulls that wait for processors leave the link idle. So the receiver times *trains*: batches that the sender had ready at once, and copies (`worker/transfer/trains.rs`).

- The plan timed a train from its first byte to its last, and took a median. A receiver that wakes late would then find a slow train whole in its socket. A train now begins at the request, plus the time that the sender says it took.
  Every rate is then a lower bound, apart from a shaper's burst, so the best of the recent ones counts. A rate covers at least 4 MiB.
- The first build added up all recent trains. On a quiet machine one worker's pulls turned light after about 65 of 750, and stayed so. At three runnable threads for each core, one stalled train hid those around it, and 40% of TPC-H's bytes stayed dense.
  The quicker half is now judged too. A badly starved worker may still stay dense, which costs it processors when it has fewest.
- At 100 Mbit/s, on eight workers, no remote pull was light. A shaped link that is mostly idle can pass whole trains in its burst, and look fast until it fills.
- A peer is pulled densely once six trains in a row had under an eighth of the rate. Local pulls are light.
- A sender answers densely if zstd shrinks a sample of its pieces 2.5 times. Tasks are sized by Parquet bytes, and repetitive text would overrun their room. So is a very long row sent.

Light blocks are 1.35 times as large as dense ones, and about twice on TPC-H. So a worker whose tasks queue for its joins asks for no more than fit in memory.

## What it gained

**The bar of 0.35 of the CPU at `fast` is missed.** These are CPU seconds of whole joins with TLS and the second copy, on a machine with about three runnable threads for each core.
The new build has the new writer too. Inputs are smaller than the benchmark's.

| Cluster and input | d6c88c6 | Now | Ratio | Shuffled MB |
|---|--:|--:|--:|--:|
| 4 workers of two threads, 2 Gbit/s, 1.5 GB Zipf; three alternating runs | 62.4, 63.4, 63.0 | 37.4, 36.4, 38.4 | 0.59 | 455-466, now 587-646 |
| the same, 0.4 GB TPC-H; one run | 31.5 | 23.3 | 0.74 | 277, now 458 |
| 8 workers as at `standard`, 0.8 GB; one run, before the quicker half of trains was judged | 62.6 | 46.7 | 0.75 | 342, now 349 |
| the same, 1.5 GB; one run | 90.7 | 71.7 | 0.79 | 571, now 612 |

The last row's extra bytes are unexplained. A repeat of it, which was cut short, logged only dense pulls, and under load d6c88c6's own bytes varied from 455 to 633 MB in the first row's setting.

Profiles of the first row, in ns a row, with the time to attach the tables:

| | d6c88c6 | Now |
|---|--:|--:|
| Merge threads, with their kernel time | 365 | 98 |
| Compute threads, apart from the join and the writer | about 520 | about 455 |
| of that, zstd's decoding of the input's sequences | 73 | 73 |
| The join and the writer | about 450 | about 145 |
| The kernel, on compute threads | 159 | 103 |
| Network and disk threads | 284 | 240 |

The format with its choice of level, alone, took a quieter join of 0.8 GB from 31.9 to 27.4 s. The prefetches and single-pass loops then took compute and merge threads from 1,078 to 973 ns, in one pair of loaded runs;
of that, row hashes went from 43 to 32 and staging from 24 to 17.

The plan expected reading, routing, checksums, runs and blocks to fall to 340 ns. **The merge gained as planned, and the scan hardly did.** The plan's loops were timed in the cache.
A staged row is 110 bytes, is written once and read several times, and a run's rows do not fit in the second-level cache, so each of a dozen passes costs 5 to 25 ns. What is left to try:

- Stage rows already narrowed to the last frame, which would cut that traffic to a third.
- Hash long buffers with AVX2. xxh3 takes about 30 ns a row here with SSE2.
- Copies and zeroing are 80 ns a row over all threads.
- Wide tables are not known to have gained. In one loaded run of 5,000 columns the scan and shuffle took 48 s against 34. Their forwarding and batch size were changed after that, and not timed again.

[The writer](parquet-writer.md) and [the sieve](sieve.md) have their own entries. The figures below are arithmetic from the plan.

### At the full sizes

These are release builds over d6c88c6, with every result checked. Only the first two rows are medians of three alternating runs, with the worst in brackets. The rest are one run of each build.

| Build | Size and data | Seconds | Before | CPU seconds | Before |
|---|---|--:|--:|--:|--:|
| 8939537a | fast, Zipf | 10.2 (10.2) | 14.2 (14.2) | 254 (254) | 364 (367) |
| 8939537a | fast, few matches | 3.3 (3.5) | 6.6 (7.2) | 70 (72) | 162 (169) |
| 0235cd2c | fast, Zipf | 7.9 | 13.7 | 0.58 of before | |
| 0235cd2c, on a contended host | fast, Zipf | 12.7 | 14.9 | 0.75 | |
| the same | standard, `calm` | 29.1 | 30.9 | 0.81 | |
| the same | standard, `slow-both` | 31.0 | 31.8 | 0.89 | |

In 8939537a the scan took 4.27 s against 4.37, so all of the gain came after it. The later build prefetches in the scan, and finds fast links more readily. What each of those gains was not separated at this size.

## The disk

With runs of R and a result of S times the input, workers move 1 + 2R + 5S bytes: the result is written twice, read for its copy, and read back twice before the commit. That last is promised, and stays.

| S = 0.75, or 1.05 for TPC-H | R | As today | Copy sent from memory |
|---|--:|--:|--:|
| today's runs | 1.07 | 6.9 | 6.1 |
| pieces, at 3 to 32 rows a cell | 0.89-0.93 | 6.5-6.6 | **5.8-5.9** |
| TPC-H | 2.0 | 10.3 | 9.2 |

So the format alone just misses 6.5. A segment should take over its task's memory for blocks until it is copied, and give that up on demand. That leaves room for 0.3 of overflow and spilled blocks, where [the cold size](disks.md) had 0.2 to 0.6.
**TPC-H cannot meet the bar**: with no runs at all it needs 5.2, and dense ones would add 1.8.
