# Benchmarks from d6c88c6 to c19fc0fc

This was the manual's page until it came to mix seven commits.

These are the figures of commit d6c88c6, unless they name another. A pair is the median and the worst run.

One quiet machine of 32 cores ran each join three times, alternating between the engines, with TLS and the result's second copy. Every result was checked. Times are seconds.
Comet is Spark 4.1 with Comet 1.2, tuned. Outside S3 it keeps one copy of its result, and reads its input without the network. `slow-both` has 5% of the links at a tenth, both ways.

| Workers, links, input and `--memory` of each | Night | lazyjoin | Comet | [Limit](../docs/development/testbed.md#the-figures) |
|---|---|--:|--:|--:|
| standard: 20, 100 Mbit/s, 256 MB, 64MiB | `calm` | 28.4 / 28.8 | | 38.5 |
| | `slow-both` | 30.1 / 30.3 | | 40.3 |
| fast: 8 of three threads, 3 Gbit/s, 750 MB, 512MiB | `calm` | 13.1 / 14.3 | 43.4 / 48.3 | 3.8 |
| | `slow-both` | 14.6 / 15.5 | 51.7 / 61.0 | 4.2 |
| peers: 20 of three threads, 20 Mbit/s, 50 MB, 128MiB | `s3-calm` | 49.0 / 49.4 | 104.5 / 111.7 | 38.0 |

At the fast size, a GB of input cost lazyjoin 56 / 61 seconds of CPU, and Comet 157 / 159. Through the Spark plugin, `s3-calm` took 61.1 / 61.5 s.

Commit 9f8abe23 alternated with d6c88c6 on `calm` nights. One of its results was checked in each of the first three rows.

| Size and data | Runs | Seconds | Over d6c88c6 | CPU seconds | Over d6c88c6 |
|---|--:|--:|--:|--:|--:|
| fast, Zipf | 3 | 7.5 / 7.7 | 0.58 | 191 / 197 | 0.57 |
| fast, TPC-H | 3, and 2 of d6c88c6 | 15.7 / 16.2 | 0.64 | 399 / 407 | 0.61 |
| fast, few matches | 1 | 3.1 | 0.53 | 61 | 0.42 |
| fast, uniform | 1 | 7.7 | 0.62 | 198 | 0.60 |
| standard, Zipf | 1 | 27.7 | 0.98 | 344 | 0.80 |

On [separate machines](../docs/development/fleet.md) of one core, each with 64 Mbit/s, 1,250 MB and `--memory 256MiB`, these are single runs:

| Workers | Night | Input | Seconds | Over the limit | Links full |
|--:|---|--:|--:|--:|--:|
| 20 | `calm` | 25 GB | 198.2 | 0.67 | 91% |
| 400 | `calm` | 500 GB | 296.2 | 1.02 | 75% |
| 400 | 20 links slow from 189 s | 500 GB | 311.6 | 1.04 | 72% |
| 400, release 0.2 | `calm` | 500 GB | 289.9 | 1.00 | 76% |
| 400, release 0.2 | `late-wreck`: 40 workers and the leader are lost, and then 20 links slow | 500 GB | 345.7 | 1.18 | 70% |

[The testbed](../docs/development/testbed.md) repeats the first table:

```sh
target/release/testbed scenario calm slow-both --size standard --runs 3
target/release/testbed scenario calm slow-both --size fast --runs 3 --binary target/release/lazyjoin --peer comet-tuned
target/release/testbed scenario s3-calm --size peers --runs 3 --binary target/release/lazyjoin --peer comet-tuned,plugin-delta
```

## Against the previous release

Commit 9a6bd538 alternated with 48ea14f5 three times, on a machine of 32 cores whose host was busy during the third pair. Refreshed results were not checked. [The journal](cost-of-the-fixes-of-48ea14f5.md) has the commands and every run.

| Workload | 48ea14f5 | Now |
|---|--:|--:|
| 1 MB appended to a local Delta table | 0.48 / 0.49 | 0.49 / 0.64 |
| small size, `calm` | 7.8 / 7.8 | 7.8 / 10.2 |
| small size, a refreshed night of Delta tables in S3 | 26.9 / 27.1 | 27.0 / 28.5 |
| a join of 1 MB on a local cluster, on commit aba6f7a4 | 0.068 / 0.076 | 0.073 / 0.074 |
| a load there | 0.052 / 0.057 | 0.061 / 0.066 |
| a drop there | 0.030 / 0.034 | 0.035 / 0.038 |
| standard size, `calm`, unchecked, on commit aba6f7a4 | 31.2 / 31.3 | 31.1 / 31.2 |
| standard size, `slow-both`, unchecked, on commit 4ed2b8b7 | 32.6 / 33.4 | 32.5 / 32.9 |
| standard size, the first refresh on the workers' disks | 40.1 / 41.4 | 43.4 / 69.4 |
| the same, an ordinary night (nine nights, and six now) | 3.9 / 7.7 | 7.4 / 7.9 |

Such a night now reads back both copies of the whole result.

## Queries

[`testbed queries`](../docs/development/testbed.md#queries) ran the nightly statements on commit 7e5cb147. At the fast size lazyjoin ran each three times, and the other columns are single runs.
The engines did not alternate. Each statement's last result was checked.

| Statement | Fast | Comet, fast | Standard |
|---|--:|--:|--:|
| `join` | 8.2 / 10.9 | | 29.8 |
| the same as SQL | 8.1 / 8.8 | 34.2 | 30.4 |
| Q1: filters | 10.4 / 13.7 | 35.0 | |
| Q2: lookups | 8.1 / 9.0 | 28.0 | 23.4 |
| Q3: latest scan | 4.0 / 4.6 | 10.7 | 8.3 |
| Q4: ranges of validity | 7.8 / 8.0 | 18.1 | |
| Q5: duplicates dropped | 11.2 / 11.9 | 45.9 | |
| Q6: totals | 6.2 / 6.7 | 10.2 | 7.4 |
| Q7: computed columns | 7.1 / 8.1 | 22.8 | |
| Q7 without its hash | 6.8 / 7.1 | 20.9 | 21.5 |
| Q8: orphans | 7.7 / 7.7 | 13.2 | |
| Q9: a cleaned key | 6.6 / 6.6 | 16.2 | |

## Through a realistic store

These are single runs of this release at the standard size, with [S3's latency, rates and faults](../docs/development/testbed.md#a-realistic-store).

| Scenario | Seconds | Over the calm run | Target |
|---|--:|--:|--:|
| `realistic-s3-calm` | 46.9 | | |
| `realistic-s3-late` | 48.8 | 1.04 | 1.15 |
| `spot-losses` | 56.8 | 1.21 | 1.3 |
| `spot-replaced`, unchecked | 72.6 | 1.55 | 1.8 |
| `urgent`, unchecked, against 15.3 s alone | 15.7 | 1.03 | 1.15 |
| `days-partitioned`, against 47.2 s unpartitioned | 54.5 | 1.15 | 1.25 |

## Targets that are missed

| Target | Measured |
|---|---|
| A join takes at most 1.3 times the limit | 3.4 times at the fast size, where processors are the limit |
| A full join at the fast size takes 0.40 of d6c88c6's time and 0.35 of its CPU | [0.58 and 0.57](cpu-budget.md#the-outcome) |
| A refreshed night takes 0.10 of the time and CPU of d6c88c6's full join | [0.13 and 0.14](the-month.md#the-whole-month) over 30 nights on the workers' disks, in one run, with 0.06 of the link bytes. Reading back the result has since [doubled that time](#against-the-previous-release) |
| With Delta in S3, it takes 0.20 of the time and 0.15 of the CPU | 0.37 and 0.19 over two nights, with 0.16 of the link bytes |
| 400 machines are as efficient as 20 | [1.46 times as long](four-hundred-machines.md), and dozens of sound links are called slow during the scan |
| The leader of 4,000 workers makes no call of over 0.5 s, and is replaced within 10 s | [1.3 s and 16 s](four-thousand-workers.md), with modelled workers |
| Slow links cost at most 1.5 times | up to 2.24 for [joins of a few seconds](../docs/reference/known-issues.md) |
| At the fast size, Q6 takes 0.6 of the plain join, and every statement half of Comet's time | Q6 takes 0.76 of the join and 0.61 of Comet's, and Q8 0.58 of Comet's |
| One worker moves 10 Gbit/s each way through a realistic store | 8.8 down and 8.3 up |
| A small join into a Delta table with 1.25 GB of log takes 20 s | [39 s](long-delta-logs.md#figures) |
| A tiny join into a store takes 2 s behind four large ones | [2.4 s](round-trips-to-a-store.md#at-the-standard-size) even alone |
| The Spark plugin takes at most 1.2 times lazyjoin alone | 1.25 times |

[The figures of release 0.1](benchmarks-of-release-0-1.md) cover more: every kind of bad night, other data, crowds of workers, and the even split as a control. [The projection](../docs/development/scale.md) scales them to 64 TB.
