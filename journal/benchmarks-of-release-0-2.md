# The benchmarks of release 0.2

Every run behind [the manual's figures](../docs/development/benchmarks.md). Each section had a fresh virtual machine of 32 AMD EPYC cores, with its disks in memory. DuckDB checked every result unless a line says otherwise.
Cells are seconds, and then CPU seconds. Fixes to the scheduler and to catalogs came after b801106b, and were not timed.

## af5c619e: the real shape, and the build

One set of data, of seed 730411, served all runs. The processors waited for their host for 8 to 21% as long as they worked, most in the first pair.

| Workload | c19fc0fc | af5c619e |
|---|---|---|
| `real-shape`, Zipf, 13.8 GB | 110.8, 1,251; 89.1, 1,158; 88.7, 1,137 | 34.7, 603; 34.0, 614; 28.6, 576 |
| Its disk reads and writes, GB | 127 and 51 | 95 and 60 |
| `fast`, TPC-H | none; 18.9, 430; 17.7, 416 | 16.6, 376; 15.6, 365; 14.9, 362 |
| A clean release build, once, in CPU minutes | 109 | 67 |

**Uniform keys did not run.** I kept every set of data in memory to save time, and DuckDB was killed while it sorted their reference, most likely for lack of memory. That also cost the first TPC-H run. Keep under 20 GB of data on such a machine.

## All faults at once

Times are over a calm night of 33.2 to 33.9 s. The last two columns alternated, and were given 33.4 s with `--calm-seconds`. Seeds 1, 2 and 8 were known to be hard. The two long seeds were drawn at random.

| Seed | [A first fix](all-faults-at-once.md), unchecked | af82084f | af5c619e | b801106b |
|--:|--:|--:|--:|--:|
| 1 | 1.57 | 1.62 | 1.65, unchecked, beside the first fix | |
| 2 | 2.00 | 2.32 | 2.10 | 1.82 |
| 3 | 1.32 | 1.33 | | |
| 8 | 2.26 | 2.12 | | |
| 189612 | | | 1.54 | 1.49 |
| 714433 | | | | 1.33 |

The fixes were quicker in both pairs. But seed 2 took 1.82 and 2.32 with the same scheduler, so these runs show neither a gain nor harm.
On af82084f, seeds 1 and 2 gave 1.12 and 1.07 for `disks-turn-slow`, and 1.08 and 1.13 for `late-loss`. In four calm nights, 0.6 to 1.7% came after the last copy.

## b801106b

The seeds are 2, 189612 and 714433. `fast` had seed 5150 each time.

| Workload | Engine | First | Second | Third |
|---|---|---|---|---|
| `standard` | a3ff2597 | 36.87, 653 | 36.66, 656 | 35.93, 621 |
| | c19fc0fc | 28.58, 412 | 28.48, 376 | 28.15, 361 |
| | b801106b | 25.37, 367 | 25.73, 400 | 25.33, 383 |
| Link MB of those three | | 7,748; 6,116; 5,615 | 7,745; 6,116; 5,643 | 7,702; 6,095; 5,584 |
| `slow-both` | b801106b | 26.93, 375 | 28.07, 495 | 26.97, 371 |
| `fast` | c19fc0fc | 7.66, 195 | 8.75, 226 | 7.96, 205 |
| | b801106b | 8.18, 207 | 8.28, 210 | 7.83, 201 |
| | Comet | 50.61, 1,057 | 49.09, 1,017 | 46.64, 986 |
| No cluster | DuckDB | 6.66, 187 | 6.55, 183 | 6.83, 193 |
| | c19fc0fc | 7.63, 91 | 7.60, 92 | 7.99, 94 |
| | b801106b | 3.90, 92 | 3.89, 92 | 3.70, 87 |

Results were within 0.4% of c19fc0fc's size, or 1% smaller with no cluster.

**`fast` has lost its gain.** Its time over c19fc0fc's was 0.88 at e5e467e2, [0.92 at 5b76e657](packed-copies.md#on-a-quiet-machine), and is now 1.03, each on another machine. That is inside c19fc0fc's own range, and no bisection was run.

`other_tables.py --scale 0.4` gave these medians of three, with no cluster. The worst pair was 0.95 in time and 0.98 in CPU, both at 16MiB. Python and Spark were not timed.

| Case | c19fc0fc | b801106b |
|---|---|---|
| Integer keys | 1.44, 14.2 | 0.84, 11.1 |
| Composite keys | 1.22, 10.4 | 0.75, 7.7 |
| Wide rows | 2.32, 14.8 | 1.26, 9.0 |
| Nested rows | 1.05, 10.6 | 0.69, 7.4 |
| Long text | 1.41, 8.1 | 0.87, 7.0 |
| Few matches | 0.54, 3.4 | 0.35, 3.0 |
| A tiny join | 0.26, 0.15 | 0.14, 0.12 |
| 16MiB | 0.80, 1.08 | 0.66, 0.98 |
| Through `sql` | 1.45, 14.8 | 0.84, 10.9 |

**The month ran out of time** after night 24, before its last check. Nights 8 to 24 took a mean of 5.3 s and 105 CPU seconds with their attach, and the worst 6.7 s. They are unchecked, so the manual keeps [the month of 18198db0](a-night-at-full-size.md#the-month).

## Projections

The manual has those that ended. One for 100 workers of 32 cores stopped at an assertion: a modelled worker has 1,000 GiB of scratch, and a share of 640 GB needs passes, which are not modelled. The manual's 15 minutes are 64,000 GB × 44 s / 3,200 cores.

## Not run

Uniform keys, `late`, the refreshed bad nights, the Delta month, the untidy nights, reads and the statements' CPU time were not timed on a quiet machine. Two of four benchmarks went to the night with all faults instead.

## The other engines on one machine

These ran beside c19fc0fc, on 3 GB, and were not repeated. They wrote zstd at level 1, except Daft, and their results agreed in their count and in a hash of their keys. Pairs are the median and the worst of three.

| Engine | Seconds | CPU seconds |
|---|--:|--:|
| DuckDB 2.0.1 | 7.0 / 7.1 | 198 / 199 |
| Sail 0.7.2 | 7.2 / 7.8 | 185 / 196 |
| Polars 2.2 | 8.1 / 8.4 | 215 / 219 |
| DataFusion 56 | 11.1 / 11.2 | 269 / 271 |
| ClickHouse 26.12, as chDB | 12.7 / 12.9 | 297 / 298 |
| Daft 0.7 | 22.7 / 23.6 | 388 / 406 |

## `fast`, before and after the last changes

af5c619e and 824cb12e took turns five times, on seed 1, and every result was checked. They took 7.80, 7.52, 7.42, 6.74 and 6.57 s, and 7.78, 7.37, 6.70, 7.03 and 6.64 s.
So nothing between them slowed it. Both became 15% faster as the runs went on, and that drift is as large as the rise from 0.88 to 1.03. An earlier regression is not ruled out.
