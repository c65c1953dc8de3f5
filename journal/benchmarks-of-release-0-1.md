# The benchmarks of release 0.1

Each section names its commit and its command. Pairs are the median and the worst run, and a single run is called one. [runs/](runs) has the records.

These are the figures of release 0.1, whose [disk path](disks.md) and [scheduler](one-model-of-resources.md) have since been replaced.
Its engine is `06c1707`. Every night at the standard size, Spark, the baseline and the crowd of 400 were measured on that commit, on a machine that ran nothing else.
The controls, the other kinds of data and the runs on separate machines are older.

## The bars

| What | Bar | Measured, median / worst | |
|---|---|---|---|
| [Standard size](#the-nights), `calm` over the limit | 1.3 | 0.74 / 0.75; uniform keys 0.91 / 0.91; TPC-H 1.05 / 1.05 | met |
| `slow-both` over its limit | 1.5 | 0.76 / 0.76; uniform keys 0.91 / 0.91; TPC-H 1.05 / 1.06 | met |
| All bad nights, over calm or their ideal | 1.12 to 1.25 | 1.02 to 1.14; `uneven` is closest, at 1.13 / 1.17 against 1.15 | met, since the median is judged |
| [The `even` control](#the-even-split) on `slow-in`, over calm | at least 5 | 10.4 / 10.5 | met |
| [Spark](#spark), with a copy, over lazyjoin | over 1 | 3.3 to 3.6; 2.9 in an earlier set of calm runs | met |
| [Shuffle, result and CPU](#bytes-and-cpu), on the dearest data | 1.15, 1.1, 1.25 | 0.88 / 0.88, 0.91 / 0.92, 0.72 / 0.81 | met |
| CPU over DuckDB's, when [few scans match](#small-joins-and-rows-that-need-not-move) | 1.25 was set for the nightly data | 3 to 4 | **over** |
| Two tiny tables | 1 s | 0.06 / 0.06 s | met |
| [Hot keys](#hot-keys), over uniform ones, at the reduced size | 1.25 | at most 1.09 | met |
| [Peak memory](#memory-and-scratch) | `--memory` + 64 MiB | closest with blobs, at 76 of 80 MiB | met, for rows of up to 8 MiB |
| [Full speed](#full-speed): `calm` over the limit, `slow-both` over its ideal | 1.5, 1.25 | 0.82 / 0.82, 1.02 / 1.03 | met |
| [Crowd](#crowd) of 400: `slow-in`, `slow-both` | 1.3 | 0.94 / 1.04, 1.03 / 1.03 | met |
| Crowd of 400: `late` | 1.3 | 1.29 / 1.55, and the worst is past the promised 1.5 | **missed** |
| Crowds of 400 and 1,000: the `even` control | at least 6, and 4 | over 11, and over 4.5 | met, but neither was let finish |
| Crowd of 1,000: `slow-in`, `slow-both` | 1.5 | 0.97, 1.18, in single runs | met |
| An idle worker | 25 MiB | 18 MB when fresh, 25 to 27 MiB after a job | **missed** |
| [100 machines](#fleet): `calm` over the limit, `slow-both`, `late` | 1.5, 1.25, 1.25 | 0.87 and 1.05 in single runs, 1.08 / 1.08 | met |
| 400 machines | 2, 1.5 | `calm` was 1.05 on 260, in one run | **unmeasured** |
| [The projection](../docs/development/scale.md) against real runs | 15% | at most 13% | met |
| [Coordinators](../docs/development/scale.md#the-coordinators-at-full-size) under 64 TB: cores, GiB, commit, resuming | 2, 2, 5 s, 10 s | 0.3, 0.35, 1.5 s, 4.9 s, in single runs | met |

## The nights

The standard size, on a 32-core AMD EPYC virtual machine: 20 workers at 100 Mbit/s, with 256 MB and `--memory 64MiB` each. That is 5.13 GB in, or 5.45 GB of TPC-H.
Placement is `lazy`, and keys are Zipf unless stated. Every result matched DuckDB's, and every bar is met. [testbed.md](../docs/development/testbed.md#the-figures) defines the figures.

```sh
target/release/testbed scenario all --seed 1 --runs 3 --work /dev/shm                                # `tight` with --work /var/tmp
target/release/testbed scenario calm slow-both --keys uniform --seed 1 --runs 3 --work /dev/shm      # and --tpch
```

Each line has three runs, on three sets of data. Peak is the largest worker of any, and its bound is 128 MiB, or 96 in `tight`. CPU is that of all nodes.
`slow-in`, `slow-both` and `late` are the runs that alternated with [Spark](#spark), and are compared with the calm runs among those.

| Night | Commit | Seconds | Over the limit | Over calm or ideal | Bar | Link bytes over calm | Peak MiB | CPU s |
|---|---|--:|--:|--:|---|--:|--:|--:|
| `calm` | `06c1707` | 28.5 / 28.8 | 0.74 / 0.75 | | 1.30 × limit | | 102 | 334 / 336 |
| `slow-in` | `06c1707` | 30.4 / 30.8 | 0.75 / 0.76 | 1.06 / 1.07 | 1.12 × calm | 1.01 / 1.01 | 102 | 427 / 485 |
| `slow-both` | `06c1707` | 30.8 / 30.9 | 0.76 / 0.76 | 1.08 / 1.08 | 1.20 × calm | 1.01 / 1.02 | 104 | 429 / 498 |
| `late` | `06c1707` | 29.9 / 30.3 | 0.76 / 0.77 | 1.03 / 1.07 | 1.25 × calm | 1.01 / 1.02 | 104 | 411 / 425 |
| `slow-out` | `06c1707` | 29.9 / 30.7 | 0.74 / 0.76 | 1.05 / 1.08 | 1.20 × calm | 1.01 / 1.01 | 102 | 352 / 361 |
| `wander` | `06c1707` | 31.0 / 31.1 | 0.77 / 0.77 | 1.09 / 1.10 | 1.25 × calm | 1.00 / 1.01 | 103 | 357 / 361 |
| `crowded` | `06c1707` | 30.1 / 30.3 | 0.75 / 0.75 | 1.06 / 1.07 | 1.25 × calm | 1.01 / 1.01 | 103 | 348 / 351 |
| `crowded-udp` | `06c1707` | 30.3 / 30.5 | 0.75 / 0.75 | 1.07 / 1.07 | 1.25 × calm | 1.01 / 1.01 | 102 | 328 / 350 |
| `recover` | `06c1707` | 33.5 / 33.7 | 0.78 / 0.79 | 1.06 / 1.08 | 1.15 × ideal | 1.01 / 1.01 | 100 | 348 / 372 |
| `uneven` | `06c1707` | 39.9 / 39.9 | 0.84 / 0.85 | 1.13 / 1.17 | 1.15 × ideal | 1.06 / 1.08 | 102 | 376 / 416 |
| `rack` | `06c1707` | 40.1 / 40.8 | 0.83 / 0.84 | 1.14 / 1.14 | 1.25 × ideal | 1.05 / 1.07 | 103 | 370 / 408 |
| `crash` | `06c1707` | 31.4 / 31.7 | 0.81 / 0.82 | 1.10 / 1.11 | 1.25 × calm | 1.03 / 1.05 | 103 | 332 / 334 |
| `pause` | `06c1707` | 30.2 / 30.3 | 0.78 / 0.78 | 1.05 / 1.07 | 1.25 × calm | 1.02 / 1.02 | 104 | 331 / 335 |
| `failover` | `06c1707` | 29.2 / 29.4 | 0.76 / 0.76 | 1.02 / 1.03 | 1.15 × calm | 1.02 / 1.02 | 103 | 341 / 342 |
| `one-copy-calm` | `06c1707` | 28.7 / 28.8 | 0.74 / 0.75 | | 1.30 × limit | | 103 | 333 / 346 |
| `one-copy` | `06c1707` | 30.0 / 30.0 | 0.74 / 0.74 | 1.04 / 1.05 | 1.20 × calm | 1.00 / 1.00 | 102 | 333 / 358 |
| `tight-calm` | `06c1707` | 71.6 / 71.9 | 0.74 / 0.75 | | 1.30 × limit | | 77 | 843 / 878 |
| `tight` | `06c1707` | 74.8 / 74.8 | 0.76 / 0.76 | 1.04 / 1.05 | 1.25 × calm | 1.01 / 1.02 | 90 | 889 / 927 |
| `calm`, uniform | `64cb762` | 34.1 / 34.2 | 0.91 / 0.91 | | 1.30 × limit | | 101 | 426 |
| `slow-both`, uniform | `64cb762` | 35.6 / 35.7 | 0.91 / 0.91 | 1.04 / 1.04 | 1.20 × calm | 1.00 / 1.00 | 101 | 408 |
| `calm`, TPC-H | `64cb762` | 48.2 / 48.4 | 1.05 / 1.05 | | 1.30 × limit | | 103 | 701 |
| `slow-both`, TPC-H | `64cb762` | 50.4 / 51.2 | 1.05 / 1.06 | 1.05 / 1.06 | 1.20 × calm | 1.00 / 1.00 | 103 | 736 |

- The limit is a yardstick, not a bound. With Zipf keys it counts 9.66 GB, and a calm run sends 6.48 GB, which is 26 s at line rate. Of that, 4.1 GB is the result's second copy.
- The nodes' disks were in memory, so syncs cost nothing, but for `tight`. It has 12.8 GB of input at `--memory 32MiB`, and wrote 3.16 / 3.16 bytes to disk for each input byte,
  in 3.9 / 4.0 device operations for each input MB. The page cache served the reads.
- One run of `uneven` passed its bar, at 1.17. The bars judge the median.
- The worst `pause` on record took 1.21 times calm, with `--seed 4` at `df8d781`. Why was not traced.

## The even split

The control is lazyjoin itself with `--placement even`, at the standard size. Every result matched DuckDB's.

```sh
target/release/testbed scenario calm --placement lazy,even --seed 1 --runs 3 --work /dev/shm                                    # at 95c156c
target/release/testbed scenario slow-in slow-both late --placement even --calm-seconds 29 --seed 1 --runs 3 --work /dev/shm     # at 005f74b
python3 journal/runs/plot.py journal/runs/{spark,even,calm-and-pause}.jsonl > journal/runs/nights.svg
```

| Night | `even`, seconds | Over `lazy`'s calm run | Link MB |
|---|--:|--:|--:|
| `calm` | 34.1 / 34.2 | 1.19 / 1.20 | 7,675 |
| `slow-in` | 301.7 / 305.2 | 10.4 / 10.5 | 7,679 |
| `slow-both` | 356.2 / 356.6 | 12.3 / 12.3 | 7,618 |
| `late` | 188.4 / 218.6 | 6.5 / 7.5 | 7,637 |

The three seeds of the bad nights ran side by side, and beside other work. One link of 10 Mbit/s limits those runs, and they need under two cores each.
`even` also shuffles popular keys too, where `lazy` joins them locally, which is why it loses on a calm night.

![lazyjoin, the even split and Spark on four nights](runs/nights.svg)

## Bytes and CPU

Commit `64cb762`, at the standard size, with three calm runs of each. The shuffle is the engine's own count. Beside it are the kernel's link bytes less one
copy of the result, which include every header and message. CPU is that of all nodes, with `--unshaped`.

```sh
target/release/testbed scenario calm --unshaped --seed 1 --runs 3 --work /dev/shm      # and --keys uniform, and --tpch
```

| Data | Shuffle over input | By the kernel | Result over reference | CPU s | DuckDB's CPU s, in the same runs | CPU over DuckDB's |
|---|--:|--:|--:|---|---|--:|
| Zipf | 0.42 / 0.43 | 0.46 | 0.91 / 0.91 | 427, 396, 359 | 497, 878, 523 | 0.69 / 0.86 |
| uniform | 0.69 / 0.69 | 0.73 | 0.91 / 0.92 | 393, 332, 346 | 571, 603, 582 | 0.59 / 0.69 |
| TPC-H | 0.88 / 0.88 | 0.94 | 0.90 / 0.90 | 676, 654, 653 | 1,560, 907, 805 | 0.72 / 0.81 |
| Bar | 1.15 | | 1.10 | | | 1.25 |

All are met. DuckDB's CPU time varies widely, and was highest for its first large join on each machine. Our dearest run over its cheapest is at most 0.86.

## Small joins, and rows that need not move

These are at the same commit, on 20 workers at 100 Mbit/s. Every result matched DuckDB's.

**Two tiny tables**, 200 kB together, commit in **0.06 s** from starting the client to its exit, against a bar of one second.
That is both the median and the worst of five runs on the machine's disk, each the first join of a running cluster.

```sh
target/release/testbed scenario calm --input-per-worker 10KB --files-per-worker 1 --seed 1 --runs 5 --work /var/tmp
target/release/testbed scenario calm --keys few-matches --binary BASELINE/lazyjoin,target/release/lazyjoin --seed 1 --runs 3 --work /dev/shm
```

| Join | Engine | Runs | Seconds | Shuffle over input | Link MB | CPU s |
|---|---|--:|--:|--:|--:|--:|
| 2% of the scans match | baseline, which has no filter | 3 | 19.9 / 28.5 | 0.70 | 3,836 | 416 |
| | with the [filter](filter.md) | 3 | 7.8 / 8.7 | 0.10 | 1,142 | 202 |
| 4.8 GB of scans with 600 depots | `--placement even`, which shuffles both | 1 | 36.3 | 0.61 | 7,351 | 381 |
| | `lazy`, which [broadcasts](homes.md) the depots | 1 | 22.0 | 0.02 | 4,468 | 285 |

- Neither control differs in that one feature alone, so the bytes show the gain better than the seconds do.
- When few scans match, DuckDB needs only 48 to 82 CPU seconds, and we use three to four times that.
- After a broadcast, nearly all that crosses the links is the result's second copy.
- The testbed has no flag for the depots. They were one 14 kB file of the scans' distinct `depot` values and two more columns,
  named as the right table in the `data.json` that `--data` keeps.

## Against the baseline

The tag `baseline` (`a3ff25973f3c`) alternated with `06c1707` three times, on the same data and victims, and on a machine that ran nothing else. Every result matched DuckDB's.

```sh
target/release/testbed scenario calm slow-both --binary BASELINE/lazyjoin,target/release/lazyjoin --seed 1 --runs 3 --work /dev/shm
```

| Night | Engine | Seconds, by seed | Over the limit | Over calm | Link MB | Peak MiB | CPU s |
|---|---|---|--:|--:|--:|--:|--:|
| `calm` | baseline | 36.6, 36.4, 35.9 | 0.94 / 0.95 | | 7,739 | 89 | 665 / 670 |
| `calm` | `06c1707` | 28.8, 28.9, 29.2 | 0.75 / 0.76 | | 6,474 | 102 | 418 / 442 |
| `slow-both` | baseline | 37.6, 37.8, 37.9 | 0.93 / 0.94 | 1.04 / 1.05 | 7,717 | 86 | 628 / 643 |
| `slow-both` | `06c1707` | 30.6, 30.4, 30.7 | 0.76 / 0.76 | 1.05 / 1.06 | 6,521 | 103 | 425 / 428 |

A calm join takes 21% less time, and `slow-both` 19% less. They send 16% and 15% fewer bytes. The time over calm is no better, since the baseline already coped with that night, and a worker holds more memory.
Use the baseline only for timing: it can write a file that DuckDB refuses, which `5a5cffc` mended.

## Memory and scratch

```sh
target/release/testbed trial memory                      # every case, or name some
target/release/testbed trial memory --memory 64 --workers 6 --scale 0.125 blobs
```

Two workers on loopback, with `--memory 16MiB` and the default `--threads` on 32 cores. So the bound is **80 MiB**. Peak is
the larger `VmHWM` of the two, which includes the code that the bound leaves out, over attaching, joining and exporting. CPU is that of both. Every result equalled DuckDB's.
Each line is one run, on a busy machine, with the disks in memory. They were recorded in `7c9158f`.

| Case | What strains the worker | Input MB | Peak MiB | CPU s |
|---|---|--:|--:|--:|
| `input-50x` | its input is 50 times its memory | 1766 | 54 | 128 |
| `input-200x` | 200 times | 7072 | 69 | 795 |
| `small-table-4x` | the small table is 4 times the cluster's memory | 418 | 49 | 25 |
| `wide-hot-key` | one key has 25 rows of 1 MiB on each side | 52 | 48 | 15 |
| `group-duckdb` | the table is one file with one row group | 217 | 48 | 26 |
| `group-duckdb-v2` | the same, in Snappy and the newer encodings | 272 | 47 | 12 |
| `group-pyarrow` | the same from pyarrow | 221 | 50 | 18 |
| `group-one-page` | with one page for each column | 224 | 48 | 13 |
| `group-dictionary` | with dictionaries of a million values, read at random | 139 | 52 | 57 |
| `group-split` | with one BYTE_STREAM_SPLIT page for each number | 208 | 51 | 16 |
| `group-delta` | with one delta page for a column of strings | 219 | 51 | 16 |
| `blobs` | every row of both tables has 2 to 8 MiB | 895 | 76 | 26 |
| `blobs-plain` | the same, in Snappy and without dictionaries | 895 | 72 | 28 |
| `columns-duckdb` | both tables have 600 columns | 357 | 60 | 196 |
| `columns-pyarrow` | the same from pyarrow | 606 | 61 | 253 |

With six workers and 1.3 GB of blobs, the peak was 72 MiB at `--memory 16MiB`, 91 at 64MiB and 143 at 256MiB.

With `--scratch` at a quarter of a worker's share, the input is scanned once for each window, which by their size is about ten times.

| Case | Input MB | CPU s, ample scratch | CPU s, a quarter | Peak MiB |
|---|--:|--:|--:|--:|
| `scratch-quarter` | 422 | 26 | 150 | 50 |
| `scratch-quarter-hot`: one key has 40% of the rows | 414 | 26 | 100 | 54 |
| `scratch-quarter-hot-full`: the same, as a full join | 414 | | 135 | 56 |

Known limits, with their reasons in [journal/strained-workers.md](strained-workers.md):

- A row is held whole, in several copies. Rows over 8.5 MiB need more than `--memory 16MiB`, and are [refused](../docs/reference/limits.md) without it.
- A page that fits nowhere goes to scratch. If scratch is full too, the scan is tried again in a narrower pass, or the file is refused.
- The product of two sides' blobs is stored with repeats. `--keys wide-hot` gave 7.1 times DuckDB's result (4 workers, 30 MB each).

## Spark

Apache Spark 4.3.0, at the standard size, with Zipf keys: 5.13 GB in, 117 million rows out. Every result that was finished matched DuckDB's.
[testbed.md](../docs/development/testbed.md#spark-as-a-peer) gives the settings, and says what favours whom.

Spark's best setting alternated with lazyjoin at `06c1707`, on the same data and victims, for three runs of each night. Spark keeps one copy of its result,
so "with a copy" adds the time to send its 4.6 GB once at that night's line rate. lazyjoin's time includes its second copy.

```sh
target/release/testbed scenario calm slow-in slow-both late --peer spark-evicting --binary target/release/lazyjoin --seed 1 --runs 3 --work /dev/shm
```

| Night | lazyjoin, seconds | Spark, seconds by seed | With a copy | Times as long | With a copy | lazyjoin, CPU s | Spark, CPU s | Spark, link MB |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| `calm` | 28.7 / 29.0 | 83.1, 100.2, 84.4 | 102.7 / 118.6 | 2.9 | 3.6 | 381 / 391 | 1,467 / 1,701 | 7,213 |
| `slow-in` | 30.4 / 30.8 | 80.3, 91.1, 104.0 | 110.4 / 123.2 | 3.0 | 3.6 | 427 / 485 | 1,542 / 1,710 | 7,571 |
| `slow-both` | 30.8 / 30.9 | 89.3, 85.1, 88.8 | 108.0 / 108.5 | 2.9 | 3.5 | 429 / 498 | 1,640 / 1,773 | 8,280 |
| `late` | 29.9 / 30.3 | 98.8, 64.0, 80.0 | 99.3 / 118.1 | 2.7 | 3.3 | 411 / 425 | 1,677 / 1,704 | 6,965 |

**At this rate Spark is limited by the machine's processors, and not only by its links**, so these ratios flatter lazyjoin. No alternating runs were made on links slow enough to limit both.

**Spark's calm runs here are its worst on record.** In two of them a healthy link fell silent early, which looks like an eviction by mistake. The third had a long tail.
The same command at `092ab45` gave it 64.3 / 64.6 s on `calm`, or 82.7 / 82.9 s with a copy. That is 2.2 and 2.9 times lazyjoin's, and is the fairer figure for a calm night.
Its bad nights then took 79 to 118 s, with builds sharing the machine at times. Alone, on seed 2 at `64cb762`, the four nights took 64.2, 98.5, 80.4 and 78.1 s.

These are all of Spark's other runs, which chose that setting. They were made at commit `a9edb8fd4bf9`, on Java 17, and did not alternate with lazyjoin's.

```sh
testbed scenario calm    --peer PEER --seed SEED --runs 1 --timeout-seconds CAP
testbed scenario NAME     --peer PEER --seed SEED --runs 1 --timeout-seconds CAP --calm-seconds CALM      # that peer's calm time on seed 1
```

| Night | Peer | Seed | Seconds | With a copy | Over calm | Link MB | CPU seconds | Peak executor MiB |
|---|---|---|---|---|---|---|---|---|
| `calm` | `spark-default` | 1 | 88.0 | 106.3 | | 9,013 | 1,197 | 2,568 |
| `calm` | `spark-tuned` | 1 | 69.1 | 87.5 | | 6,850 | 1,457 | 2,899 |
| `calm` | `spark-evicting` | 1 | 62.2 | 80.5 | | 6,846 | 1,188 | 2,929 |
| `calm` | `spark-evicting` | 2 | 62.8 | 81.2 | | 6,866 | 1,260 | 2,901 |
| `slow-in` | `spark-default` | 1 | stopped at 150 | | | | | |
| `slow-in` | `spark-tuned` | 1 | 172.7 | 191.9 | 2.50 | 7,464 | 1,161 | 3,271 |
| `slow-in` | `spark-evicting` | 1 | 78.9 | 98.1 | 1.27 | 7,041 | 1,268 | 3,109 |
| `slow-in` | `spark-evicting` | 2 | 83.2 | 102.5 | 1.34 | 7,246 | 1,304 | 2,874 |
| `slow-both` | `spark-default` | 1 | stopped at 150 | | | | | |
| `slow-both` | `spark-tuned` | 1 | stopped at 150 | | | | | |
| `slow-both` | `spark-evicting` | 1 | 85.1 | 104.3 | 1.37 | 8,225 | 1,335 | 2,628 |
| `slow-both` | `spark-evicting` | 2 | 82.9 | 102.2 | 1.33 | 8,222 | 1,315 | 2,584 |
| `late` | `spark-default` | 1 | stopped at 150 | | | | | |
| `late` | `spark-tuned` | 1 | stopped at 150 | | | | | |
| `late` | `spark-evicting` | 1 | 89.9 | 109.1 | 1.45 | 8,077 | 1,378 | 2,911 |

In `late` the link slowed at 0.47 of the calm time. Evicting works: fetches over the slow link time out, and that link then
falls silent for the rest of the run.

The tuned and the evicting settings differ only after a failure, so the 7 s between their calm runs is probably noise.
The tuned run was the machine's first. Spark's calm runs leave the links idle for about the first 10 s, while it maps.

## The Spark plugin

The nightly query as Spark SQL on Spark 4.1.4, with 20 workers at 20 Mbit/s, 1 GB of input, and input and result in one S3 server.

```sh
target/release/testbed scenario s3-calm s3-slow-in s3-slow-both s3-late --size peers --seed 1 --runs 1 --binary target/release/lazyjoin \
    --peer plugin-delta,plugin,plugin-unused,spark-tuned,spark-evicting,comet-tuned,comet-evicting
```

**This comparison is unfinished.** These are all of the runs that were made at this size. Each is a single run of a development build, on a
machine that was also building and testing, with a load of 28 to 156 on 32 cores. Every run that finished matched DuckDB's result.

| Seconds | `calm` | `slow-in` | `slow-both` | `late` | Over lazyjoin alone |
|---|--:|--:|--:|--:|--:|
| lazyjoin alone, into Delta | 49.4 | 51.9 | 50.8 | 52.1 | |
| The plugin, into Delta | 60.9 | 64.8 | 66.8 | 63.3 | 1.21 to 1.31 |
| The plugin, into plain Parquet | 70.4 | not run | 71.1 | not run | 1.40 to 1.43 |
| Comet, evicting | stopped at 300 | not run | not run | not run | |
| Comet, tuned | failed twice while warming up | not run | not run | not run | |
| Spark, tuned or evicting | not run | not run | not run | not run | |

- **The bar of 1.2 times lazyjoin alone is missed in these runs.** Into Delta, the links were mostly idle for about the first 8 s and the last 6 s
  of the calm run. Plain Parquet takes longer still, because S3 must copy each file to rename it.
- A slow link costs the plugin at most 10% over its own calm run.
- **Nothing is known yet about the bars against Spark and Comet**, or about a query that is not handed over. Evicting Comet kept losing shuffle fetches,
  perhaps because its timeout of 5 s is too short for a busy machine. Tuned Comet first failed because an executor could not load its native library.
  Neither says anything about Comet's speed. Both settings of Comet have finished with right results on two workers.

## Full speed

Eight workers on separate virtual machines of eight cores, at commit `954dc6b`. Links are 1 Gbit/s, and each worker has 2 GB of input.
[fleet.md](../docs/development/fleet.md) describes the driver and its check. Every result was exact, and on two machines.

```sh
fleet --mbit 1000 --memory 256MiB prepare --input-per-worker 2GB --keys zipf --seed 1      # and --keys uniform --seed 2
fleet --mbit 1000 --memory 256MiB night z calm slow-both calm slow-both calm slow-both
```

Each cell is the median of three runs, and then the worst. One slow worker of eight takes 11% of the capacity, so that night's ideal is 1.13 times the median calm run.

| Keys | Night | Seconds | Over the limit | Over calm | Over the ideal | Bar |
|---|---|--:|--:|--:|--:|---|
| Zipf | `calm` | 22.6, 22.8 | **0.74**, 0.75 | | | 1.5 times the limit |
| Zipf | `slow-both` | 25.8, 26.6 | 0.77, 0.78 | 1.14, 1.18 | **1.01**, 1.04 | 1.25 times the ideal |
| uniform | `calm` | 24.1, 24.1 | **0.82**, 0.82 | | | 1.5 times the limit |
| uniform | `slow-both` | 27.7, 28.1 | 0.84, 0.85 | 1.15, 1.17 | **1.02**, 1.03 | 1.25 times the ideal |

At commit `269437b`, on other machines, those medians were 26.2, 32.8, 30.6 and 34.8 s. These single runs, with uniform keys, are from then:

| Night | Struck at | Seconds | Over calm |
|---|--:|--:|--:|
| `late` | 9.9 s | 34.6 | 1.13 |
| `late` | 21.5 s | 33.3 | 1.09 |
| `crash` | 14.5 s | 36.1 | 1.18 |
| `crash` | 25.1 s | 38.3 | 1.25 |
| `slow-both` with `--placement even`, the control | | 255.3 | 8.34 |

- A calm run takes 43 to 46 CPU seconds for each GB of input. Peak memory was 298 MiB, against a bound of 320.
- The shuffle is 0.42 to 0.45 times the input with Zipf keys, and 0.62 with uniform keys. The result is 0.87 to 0.91 times the estimated reference.
- The runs of one kind of key share their data, and the victims are new each time. The machines have enough memory to cache all input and scratch, so their disks were hardly tried.
- Noise: stolen time was 2 to 11% of the machines' busy time, and traffic passes through tunnels on the same cores.

## Fleet

Separate virtual machines with 500 MB each, MTU 9000 and `--memory 128MiB`. Every result in these tables was exact, and on two machines.

```sh
fleet --mbit 50 --memory 128MiB prepare --input-per-worker 500MB --keys zipf --seed 1
fleet --mbit 50 --memory 128MiB night a calm slow-both late crash
```

**Time against size**, on machines of one core at 50 Mbit/s, with Zipf keys. Where there are several runs, the pair is the median and the worst.
"Before `5f238f9`" is the engine that [judges links by their lag](lag.md), a few minutes before it was committed, and without its change to temporary replicas.

| Workers | Commit | Night | Runs | Seconds | Over the limit | Over calm | Bar |
|--:|---|---|--:|--:|--:|--:|---|
| 20 | `280e55c` | `calm` | 4 | 110.5 / 113.0 | 0.74 / 0.75 | | |
| 20 | `280e55c` | `slow-both` | 4 | 115.9 / 118.0 | 0.74 / 0.74 | 1.05 / 1.07 | |
| 100 | `280e55c` | `calm` | 2 | 153.9 / 156.0 | 1.03 / 1.04 | | 1.5 times the limit |
| 100 | `280e55c` | `slow-both` | 2 | 172.4 / 175.4 | 1.10 / 1.13 | 1.12 / 1.12 | 1.25 times calm |
| 100 | `280e55c` | `late` | 2 | 165.7 / 167.6 | 1.07 / 1.09 | 1.08 / 1.08 | 1.25 times calm |
| 100 | `280e55c` | `crash` | 2 | 158.4 / 159.1 | 1.05 / 1.05 | 1.03 / 1.04 | exact |
| 100 | before `5f238f9` | `calm` | 1 | 131.3 | **0.87** | | 1.5 times the limit |
| 100 | before `5f238f9` | `slow-both` | 1 | 138.0 | 0.88 | **1.05** | 1.25 times calm |
| 260 | `74ff7ce` | `calm` | 1 | 157.8 | **1.05** | | 2 times the limit, at 400 |

**No run on 400 separate machines has been made**, because at most 264 were to be had. That bar is unmeasured.

- From 20 workers to 100 and 260, a calm night took 1.19 and 1.43 times as long. Fewer keys are worth joining locally in a larger cluster, so the shuffle
  grew to 0.55 and 0.64 times the input. On 260, links were also [misjudged during the scan](lag.md#wrong-guesses-and-what-is-left).
- The two later runs on 100 were side by side, on different machines and data.
- One `slow-both` on 260 ended after 177 s, or 1.12 times calm, though three machines were also lost in it. The driver cannot check a result without them, so it is not in the table.
- The leader used 23 to 33 CPU seconds on 100 and 260. The largest worker peaked at 182 MiB of its 192.
- Noise: stolen time was 11 to 13% of the machines' busy time on 100 and 260, and 8 to 19% on 20. About 40% of that busy time was outside the engine, much of it in the tunnels between the machines, on each worker's only core.

These earlier single runs were on machines of two cores at 100 Mbit/s. Stolen time was 4 to 6% on 100, and 10 to 13% on 20.

| Workers | Commit | Keys | Night | Seconds | Over the limit | Over calm |
|--:|---|---|---|--:|--:|--:|
| 20 | `b83fed9` | Zipf | `calm` | 53.3 | 0.71 | |
| 20 | `b83fed9` | Zipf | `slow-both` | 56.2 | 0.71 | 1.05 |
| 100 | `b11809c` | Zipf | `calm` | 68.4 | 0.91 | |
| 100 | `b11809c` | Zipf | `slow-both` | 71.0 | 0.90 | 1.04 |
| 100 | `b11809c` | Zipf | `late`, at 46 s | 73.2 | 0.96 | 1.07 |
| 100 | `b11809c` | Zipf | `crash`, at 21 s | 68.4 | 0.90 | 1.00 |
| 100 | `b11809c` | uniform | `calm` | 72.4 | 0.98 | |
| 100 | `b11809c` | uniform | `slow-both` | 77.0 | 1.00 | 1.06 |

## Crowd

Every worker is its own process on one 32-core machine, behind its own link, with `--memory 16MiB`. Connections were not warmed.
[The journal](crowds.md) explains why these sizes are hard, and the full size is not. Every `lazy` result that was finished matched DuckDB's.

```sh
target/release/testbed scenario calm slow-in slow-both late --size crowd --seed 1 --runs 3 --work /dev/shm
target/release/testbed scenario calm slow-both testing/scenarios/definitions/extra/wreck.toml --size crowd-1000 --seed 1 --runs 1 --work /dev/shm
target/release/testbed scenario slow-in --placement even --size crowd --seed 1 --runs 1 --calm-seconds 102 --timeout-seconds 1800
```

**400 workers**, with 8 MB each at 2 Mbit/s, at `06c1707`. Each line has three runs, and pairs are the median and the worst.

| Night | Seconds | Over the limit | Over calm | Peak MiB | CPU s | Bar | Verdict |
|---|--:|--:|--:|--:|--:|---|---|
| `calm` | 100.9 / 101.6 | 1.73 / 1.73 | | 50 | 1,063 / 1,066 | | |
| `slow-in` | 95.5 / 100.2 | 1.56 / 1.63 | 0.94 / 1.04 | 50 | 1,046 / 1,113 | 1.3 times calm | met |
| `slow-both` | 99.4 / 104.0 | 1.62 / 1.70 | 1.03 / 1.03 | 52 | 1,128 / 1,173 | 1.3 times calm | met |
| `late` | 131.5 / 149.8 | 2.20 / 2.47 | 1.29 / 1.55 | 50 | 1,155 / 1,231 | 1.3 times calm | **missed** |

`late`'s median is just within the bar, but we count a miss: the run whose links slowed at 30 s passed 1.5, and four of the six earlier ones that finished passed 1.3.
The ratios are also flattered by slow calm runs, in which the last copies took 6 to 15 s. These are the earlier runs, most of which shared the machine:

| Night | Commit | Runs | Seconds | Over the limit | Over calm |
|---|---|--:|--:|--:|--:|
| `calm` | `49c12f1` | 3 | 101.6 / 102.6 | 1.74 / 1.75 | |
| `slow-in` | `49c12f1` | 3 | 108.0 / 108.2 | 1.76 / 1.77 | 1.07 / 1.12 |
| `slow-both` | `49c12f1` | 3 | 105.2 / 124.1 | 1.72 / 2.03 | 1.10 / 1.22 |
| `late`, at 47 s and at 32 s | `49c12f1` | 2 | 129.4, 146.9 | 2.15, 2.42 | 1.27, 1.43 |
| `late`, at 72 s: a defect, since mended | `49c12f1` | 1 | stopped at 660 | | over 7 |
| `late`, at 32 s and at 72 s | `eff4aff` | 2 | 150.7, 137.7 | 2.48, 2.30 | 1.47, 1.47 |
| 20 workers and the leader killed at 51 s | `eff4aff` | 1 | 110.7 | 1.90 | 1.09 |
| `slow-both` | `58c42e7` | 1 | 107.8 | 1.77 | 1.06 |
| `calm` | `df8d781` | 1 | 94.5 | 1.62 | |
| `slow-in` | `df8d781` | 1 | 107.6 | 1.76 | 1.14 |
| `calm`, with the machine to itself | `59287f6` | 2 | 91.9, 91.0 | 1.58, 1.56 | |
| `slow-both` | `59287f6` | 2 | 100.2, 103.0 | 1.64, 1.68 | 1.09, 1.13 |
| `late`, at 42 s and at 29 s | `59287f6` | 2 | 115.0, 130.9 | 1.91, 2.16 | 1.25, 1.44 |

- Calm runs take a tenth longer than at `59287f6`. The two commits were not alternated, so that may be the engine or the machine.
- **Why `late` misses.** A few files have both holders among the slow, and every task needs them. When a full link slows, what was in flight takes about 20 s
  to drain. The files then take 10 to 30 s more to cross. That is much of a run of 100 s, and would be nothing in one of an hour.
- The CPU goes mostly to a million tiny pulls. A worker's bound is 80 MiB.
- In the earlier runs, no worker with a healthy link was declared down. Up to two slow ones were, for a while, in `late`, and five in the run that was stopped.
- **The `even` control on `slow-in` does not finish.** At `708949c` it failed explicitly after 575 s, which is 5.7 times calm, because slow workers were swamped into silence. With a mend for that,
  it was at 80% when it was stopped after 19 minutes, or 11 times calm. The bar is 6. The lead changed hands three times in each, to no purpose.

**1,000 workers**, with 5 MB each at 0.5 Mbit/s, at `eff4aff`. **Each is a single run**, on 26 cores, and other work shared the machine.

| Night | Seconds | Over the limit | Over calm | Bar | Verdict |
|---|--:|--:|--:|---|---|
| `calm` | 407.2 | 2.81 | | | |
| `slow-both` | 479.9 | 3.16 | 1.18 | 1.5 times calm | met |
| 50 workers and the leader killed midway | 444.5 | 3.06 | 1.09 | exact | met |
| `slow-in` | 394.2 | 2.59 | 0.97 | 1.5 times calm | met |
| `slow-in` under `even`, at `708949c` | at 18% when stopped after 1,830 | | over 4.5 | at least 4 | met |

- `slow-in` beat `calm` by chance: the last few tasks decide two minutes of each run.
- The first two runs took 5,600 and 6,500 CPU seconds. The largest worker peaked at 64 MiB.
- On `calm`, no link was rated slow and no worker was declared down. On `slow-both`, 26 of the 50 slow workers were declared down for a while, and no healthy one. But 27 healthy links were rated slow. On `slow-in`, seven slow workers were declared down.
- An idle worker holds 18 MB when fresh, and 25 to 27 MiB after a job, against a bar of 25 MiB. That was measured before `280e55c`.

## Full size

[scale.md](../docs/development/scale.md) projects 64 TB on 400 and 1,000 workers, holds that projection against the runs on this page, and measures
real coordinators under such a job. [sizing.md](../docs/operations/sizing.md) turns it into what to provision.

## The three policies

```sh
testbed scenario all --size reduced --placement lazy,weighted,even --runs 3
```

These are at commit `583d554` and at the **reduced** size: 20 workers at 16 Mbit/s with 40 MB each. A run lasts as long as a
standard one and needs a quarter of the CPU, so many could share one 32-core machine. It was busy: the load average ranged
from 16 to 134, which adds a few seconds to the short runs. They were run one night and policy at a time, with events timed
against a calm run of 31 s (77 s for `tight`). Keys are Zipf, and every result matched DuckDB's.

Pairs are the median and the worst. MB is the median of the bytes on all links. `lazy` has one run of each bad night here, to
compare with; its bars are judged at the standard size. A control that is several times slower has one run.

| Night | `lazy` s | MB | `weighted` s | MB | runs | `even` s | MB | runs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `calm` | 31.3 / 34.2 | 1119 | 36.5 / 38.3 | 1300 | 3 | 37.0 / 37.0 | 1303 | 3 |
| `slow-in` | 33.8 | 1126 | 45.8 / 47.4 | 1302 | 3 | 310.7 | 1303 | 1 |
| `slow-both` | 32.2 | 1110 | 42.4 / 49.8 | 1299 | 3 | 300.9 | 1321 | 1 |
| `slow-out` | 35.7 | 1142 | 41.1 / 156.2 | 1301 | 3 | 209.7 | 1326 | 1 |
| `late` | 34.9 | 1135 | 205.3 | 1298 | 1 | 199.3 | 1300 | 1 |
| `wander` | 36.6 | 1170 | 132.9 | 1301 | 1 | 109.4 | 1297 | 1 |
| `crowded` | 34.0 | 1129 | 41.0 / 57.1 | 1298 | 3 | 238.5 | 1327 | 1 |
| `recover` | 36.5 | 1144 | 62.8 / 65.3 | 1303 | 3 | 41.8 / 42.7 | 1296 | 3 |
| `uneven` | 43.4 | 1203 | 65.3 / 70.1 | 1297 | 3 | 103.5 | 1302 | 1 |
| `rack` | 43.6 | 1193 | 46.7 / 58.3 | 1294 | 3 | 129.9 | 1385 | 1 |
| `one-copy` | 31.2 | 1098 | 43.5 / 45.3 | 1299 | 3 | 308.0 | 1305 | 1 |
| `tight` | 76.4 | 2706 | 500.7 | 3156 | 1 | 457.2 | 3143 | 1 |
| `crash` | 34.1 | 1161 | 39.6 / 39.8 | 1328 | 3 | 38.6 / 38.6 | 1331 | 3 |
| `pause` | 34.3 | 1159 | 48.4 / 51.2 | 1316 | 3 | 49.1 / 51.6 | 1328 | 3 |
| `failover` | 34.3 | 1123 | 37.5 / 37.9 | 1323 | 3 | 36.9 / 37.3 | 1327 | 3 |

The controls shuffle every row, while `lazy` joins popular keys where their rows lie. That is most of its lead on `calm`.
`weighted` copes with links that are slow from the start, if it finds them in time. On `slow-out` it once did not.

This is a `late` night at that size under `lazy`, drawn by `testbed scenario late --size reduced --seed 2 --plot late.svg`.
The first panel is the link that slows. One healthy worker, in the third row, receives at half of its rate until then. That is
probably a wrong estimate that sustained itself, and is not yet mended.

![Each link's inbound rate, outbound rate and share through a late night](../docs/development/late.svg)

## Hot keys

```sh
testbed scenario calm slow-both --size reduced --keys KEYS --how inner --runs 3     # and --how left
```

Time over the limit, as the median and the worst of three runs, at the same commit, size and machine as the policies above.
Every result matched DuckDB's. The bar is 1.25 in the last column, and every shape meets it. They have not been run at the standard size.

| Keys | Inner, `calm` | Inner, `slow-both` | Left, `calm` | Left, `slow-both` | Worst median over uniform's |
|---|--:|--:|--:|--:|--:|
| `uniform` | 0.96 / 0.97 | 0.95 / 0.97 | 0.98 / 0.98 | 0.95 / 0.98 | 1.00 |
| `hot` | 0.86 / 0.88 | 0.87 / 0.90 | 0.85 / 0.87 | 0.89 / 0.90 | 0.94 |
| `hot-late` | 0.96 / 1.00 | 1.04 / 1.06 | 0.96 / 1.04 | 0.99 / 1.09 | 1.09 |
| `hot-small` | 0.95 / 0.96 | 0.98 / 1.03 | 1.02 / 1.03 | 0.98 / 1.02 | 1.05 |
| `hot-both` | 0.94 / 0.98 | 0.94 / 0.95 | 0.95 / 0.96 | 0.95 / 0.95 | 0.99 |
| `nulls` | 0.83 / 0.83 | 0.82 / 0.83 | 0.86 / 0.89 | 0.88 / 0.88 | 0.92 |
| `sorted` | 0.98 / 0.99 | 0.97 / 0.99 | 0.98 / 1.06 | 0.98 / 0.98 | 1.03 |
| `colliding` | 1.00 / 1.04 | 1.01 / 1.03 | 0.99 / 1.04 | 1.01 / 1.04 | 1.06 |

The chaos run kills the receivers of a hot key, and checks the result: see [audit.md](../docs/development/audit.md).
