# Benchmarks for the redesigns

Four redesigns are planned: partitioning in two levels, a read-back that runs beside the join, a refresh by key range, and nights that cost only their changed rows.
The older benchmarks could judge none of them. Their cells had 64 rows or more, their disks had no limit, their month left out the attach, and its nights were all tidy.
This entry says how the new ones were chosen, and what c19fc0fc does on them. [The testbed's page](../docs/development/testbed.md) has the commands.

## The real shape

At 64 TB a run of 280,000 rows is cut into a million partitions. Two identities limit what a small table can imitate:

    rows of a cell  = rows of a run / partitions
    rows of a block = rows of a cell × runs of a sender

Real runs, real cells and real blocks together therefore need a real share of 160 GB on each sender. Something has to give.

| Option | What it keeps | Verdict |
|---|---|---|
| A million partitions on a small table. An unselected column that is huge when decoded makes today's planner choose that. | runs, cells, pulls | Not run. At 6 GB a partition has 150 rows and a block 17. c19fc0fc would pay for each partition what it never pays at full size, and any design that merges them would show a gain that is not real. |
| A hidden setting that cuts runs more finely than the partitions. An earlier experiment did so, and measured 1.9 times the CPU. | runs, cells, blocks, pulls | It fits only today's design. 6 GB have fewer partitions than a design with two levels has coarse ranges, so the second level would have nothing to divide. Its author would have to emulate the cost on which it is judged. |
| Files of a few thousand rows, which end each run early. | cells | Not run. It would time the cost of 40,000 files. |
| **A scale model:** the real eight threads in the least memory that gives each a workspace, on as much data as one machine holds. | cells, blocks, pulls | Chosen. It needs no setting, and every design does all of its own work. |

The simulator's test `shape` has the real leader plan both sizes, and the real scan cut a generated file for each plan. Cells and blocks are computed from those as if rows were spread evenly.

| Zipf / uniform keys | 64 TB on 400 workers | `real-shape`: 12 GB on four |
|---|--:|--:|
| Partitions | 864,115 / 1,048,576 | 9,629 / 13,834 |
| Rows of a run | 280,000 / 279,000 | 8,800 / 8,200 |
| Rows of a cell that has any | 1.17 / 1.14 | 1.53 / 1.33 |
| Rows of a block | 4,700 / 3,800 | 7,800 / 5,500 |
| MB of a pull | 1.85 / 1.83 | 1.57 / 1.73 |
| Times that a sender fills its memory for runs | 51 | 101 / 102 |

I had guessed runs of 15,000 rows, and first wrote the test's bounds from that guess. They now follow from the table.

The model has three biases, which whoever uses it must know.

- **Runs are a thirtieth of the real ones.** A fixed 2,000 coarse ranges would have cells of four rows here, and 140 at full size. A design that takes the number of ranges from the rows of a run is judged fairly, and serves small workers too.
- **Small workspaces have costs of their own,** which a redesign keeps. That makes a ratio of CPU harder to reach than at full size.
- **c19fc0fc keeps only 14 to 16 of 32 cores busy,** and reads nine times its input from disk. The scan ends after 13 s of 62. The likely limit is the few merge threads that 128MiB allows, but I took no profile. So a ratio of time is easier to reach than at full size, and CPU is the figure to trust.

## Slow machines

Disks get 6.4 times their link's bytes, which is the sizing guide's rate. Operations are not limited, since a worker of 64MiB makes far smaller reads than a real one.

The time after the last copy must not come from the engine's summary, which the redesign changes. The links' counters cannot tell the last copy from the manifests that follow it.
So the testbed takes the latest time of modification among the stored Parquet files. In the one run where both were printed, that gave 0.74 s and the summary 0.69 s.

The older tests of rot write to the file, and their holders are small enough to read everything at each question. `reading_back.rs` has holders above that limit, and a fault that flips a bit in what is read and touches no metadata.

## The month

A night is now its attach and its refresh. The full join that it is divided by has no attach, as before.

Room for a 28th of the changed keys cannot be had from `--memory`. The least worker holds a million keys, and a night at the standard size changes about 200,000. So the coordinator has a hidden `--changed-keys-max`.
It is a flag and not a variable of the environment, so that a binary without it refuses to start instead of measuring an easier night. With it, today's design joins in full, as it would at 64 TB. That was seen at a tiny size, and not timed.

Compaction and a backfill put a file's rows in another order, so that no page survives. Erasure and recompression keep the order, as real ones do. The ordinary month's files are the same as before, byte for byte.

## c19fc0fc

The engine is the unmodified release build, on a virtual machine of 32 AMD EPYC cores with its disks in memory.

### With nothing else on the machine

DuckDB checked every result.

| Full joins, one run each | Seconds | CPU seconds | CPU seconds a GB | Disk reads over the input |
|---|--:|--:|--:|--:|
| `fast`, Zipf, 6 GB | 7.8 | 196 | 33 | |
| `real-shape`, Zipf, 12 GB | 62.3 | 846 | 70 | 8.8 |
| `real-shape`, uniform, 12 GB | 59.4 | 941 | 78 | 9.7 |

So the model costs 2.2 times the CPU of `fast` for each GB, where the emulation cost 1.9 times. A run takes four minutes, of which DuckDB's sorted reference takes two.

| No cluster, 3 GB, median and worst of three | Seconds | Over DuckDB | CPU seconds | Result GB |
|---|--:|--:|--:|--:|
| DuckDB | 6.70, 6.82 | | 185, 190 | 4.82 |
| lazyjoin | 7.65, 7.70 | 1.14, 1.14 | 88, 88 | 2.16 |

| Standard size | Seed 259259 | 229211 | 16468 | Median | Bar |
|---|--:|--:|--:|--:|--:|
| `scaled-disks`, seconds | 40.2 | 40.3 | 40.4 | 40.3 | |
| The part of that after the last copy | 12.1% | 12.3% | 12.2% | **12.2%** | 4% |
| `disks-turn-slow` over calm | 1.08 | 1.23 | 1.44 | **1.23** | 1.2 |
| `late-loss` | 1.11 | 1.08 | 1.03 | 1.08 | 1.25 |
| `all-at-once` | 1.37 | **1.80** | 1.37 | **1.37** | 1.35 |

The calm join takes 28 s with no limit on its disks, and moves 8.1 times its input through them. That makes 26 s of work for each disk, so disks are nearly as scarce as links here.
Part of each late fault hides in the calm run's five seconds of read-back. A redesign that removes those will find the ratios harder, so compare seconds too.

### Side by side

My first attempt gave a month at the standard size, and an untidy one with every night checked, 15 minutes each. Both ran out of time, and their output was lost. I had underrated the checks, which export the whole result through one client.
The runs below then had to share the machine, which kept 27 cores busy on average. **Their seconds and CPU are too high,** the full joins' most of all: one took 501 CPU seconds, where those above took about 350. Bytes and sizes should not be affected.
Each is one month, in which DuckDB checked only the full join, the first night, the last and the fresh result. Time them again, alone, before judging anything by them.

| Mean night over the full join | Time, with the attach | Without | Link bytes | CPU, with the attach | Size over a fresh result |
|---|--:|--:|--:|--:|--:|
| `standard`, four nights | 0.224 | 0.183 | 0.057 | 0.185 | 1.03 |
| `reduced`, 30 nights | 0.145 | 0.118 | 0.064 | 0.202 | 1.18 |

At the standard size the attach took 1.3 to 1.7 s and 10 CPU seconds of each night.

| `nights`, 1 GB | CPU over the same night's `--replace` | Joined in full |
|---|--:|---|
| The first night, with a lookup | 1.11 | yes |
| Seven tidy nights | 0.24 | |
| Compaction | 0.48 | |
| Backfill | 0.37 | |
| Erasure | 1.56 | yes |
| Recompression | 1.72 | yes |
| One depot | 1.64 | yes |
| A replaced worker; an added one | 0.19; 0.29 | |
| All 14 nights | 0.56 | three |
| 1,000 days: the first night; two more | 1.26; 0.21 | the first |
| The latest scan; totals by day, two nights each | 1.12; 0.98 | yes |

With 1,000 days the attach took more than the refresh: 5.5 s against 4.9, and 20 CPU seconds against 17. A replaced or added worker did not double a night with the tables on disks.

| `reduced`, refreshed | Seed 6501 | 6502 | Bar |
|---|--:|--:|--:|
| `refresh-calm`, seconds | 16.7 | 17.2 | |
| The part of that after the last copy | 45% | 43% | |
| `refresh-slow-link` over calm | 1.07 | 1.07 | 1.25 |
| `refresh-slow-disk` over calm | **8.4** | stopped when time ran out | 1.4 |

The same night takes about 4.5 s with no limit on its disks. So a refresh on recommended disks is bound by them, and the slow link meets its bar partly because the calm night is long. With a slow disk, 127 s of 141 came after the last copy.
