# Projections and coordinators of release 0.1

These tables stood in the manual until the engine had moved on from them. [Full size](../docs/development/scale.md) has the present ones.

## Does the projection match real runs?

```sh
target/release/simulate calibrate
```

It projects each run in [real-runs.txt](../testing/simulator/real-runs.txt), which come from [the benchmarks of release 0.1](benchmarks-of-release-0-1.md).
Each size is given the CPU seconds for each GB, and the size of the result, that its own calm run measured. One constant, the part of a link
that carries payload, was fitted to the three times marked so. No other time goes in. Projections are medians of three seeds.

| Size | Night | Role | Real s | Projected s | Error |
|---|---|---|--:|--:|--:|
| standard | `calm` | fitted | 29.5 | 29.4 | -0% |
| standard | `slow-in` | held out | 30.8 | 30.5 | -1% |
| standard | `slow-both` | held out | 31.2 | 31.1 | -0% |
| standard | `slow-out` | held out | 31.9 | 30.9 | -3% |
| standard | `late` | held out | 31.0 | 30.6 | -1% |
| standard | `wander` | held out | 32.5 | 31.3 | -4% |
| standard | `recover` | held out | 37.4 | 34.7 | -7% |
| standard | `uneven` | held out | 40.9 | 42.9 | +5% |
| standard | `rack` | held out | 41.4 | 43.7 | +5% |
| standard | `crash` | held out | 32.7 | 33.0 | +1% |
| standard | `pause` | held out | 31.2 | 31.0 | -1% |
| standard | `failover` | held out | 30.4 | 31.9 | +5% |
| standard | `slow-in --copies 1` | held out | 31.0 | 31.3 | +1% |
| standard | `calm --keys uniform` | held out | 34.2 | 36.4 | +7% |
| standard | `slow-both --keys uniform` | held out | 35.7 | 38.0 | +7% |
| full speed, Zipf | `calm` | fitted | 26.2 | 26.0 | -1% |
| full speed, Zipf | `slow-both` | held out | 32.8 | 30.2 | -8% |
| full speed, uniform | `calm` | fitted | 30.6 | 32.2 | +5% |
| full speed, uniform | `slow-both` | held out | 34.8 | 37.2 | +7% |
| full speed, uniform | `late` | held out | 34.6 | 36.6 | +6% |
| full speed, uniform | `late` | held out | 33.3 | 34.0 | +2% |
| full speed, uniform | `crash` | held out | 36.1 | 37.6 | +4% |
| full speed, uniform | `crash` | held out | 38.3 | 39.5 | +3% |
| full speed, uniform | `slow-both --policy even` | held out | 255.3 | 270.3 | +6% |
| fleet of 20 | `calm` | held out | 53.3 | 53.8 | +1% |
| fleet of 20 | `slow-both` | held out | 56.2 | 56.9 | +1% |
| fleet of 100, Zipf | `calm` | held out | 68.4 | 62.2 | -9% |
| fleet of 100, Zipf | `slow-both` | held out | 71.0 | 67.3 | -5% |
| fleet of 100, Zipf | `late` | held out | 73.2 | 63.4 | -13% |
| fleet of 100, Zipf | `crash` | held out | 68.4 | 64.3 | -6% |
| fleet of 100, uniform | `calm` | held out | 72.4 | 72.8 | +0% |
| fleet of 100, uniform | `slow-both` | held out | 77.0 | 77.2 | +0% |
| one core, 20 | `calm` | held out | 110.5 | 108.5 | -2% |
| one core, 20 | `slow-both` | held out | 115.9 | 116.3 | +0% |
| one core, 100 | `calm` | held out | 131.3 | 129.9 | -1% |
| one core, 100 | `slow-both` | held out | 138.0 | 137.1 | -1% |
| one core, 260 | `calm` | held out | 157.8 | 148.7 | -6% |

The runs of this table that were held out are within 15%, and the worst is 13% short. Its projections are of commit `eff4aff`, and the runs of earlier ones. With disks in the model, [34 of 35](disks.md#the-projection) are.
All of them were limited by their links, and none had over 260 workers. The runs on 100 machines of one core before [lag](lag.md) are left out:
the model misses their 154 and 172 s by 16 and 20%, since it does not misjudge links as those runs did. The crowds are not modelled.
Left out are `crowded`, `tight` and the reduced size: other tenants and small reads are not modelled, and the reduced size ran on a busy machine.

The model has since been fitted to the present worker and its disks. It is within 7% of the two runs at the [cold size](disks.md#the-projection), and within 16% of all the runs above.

## The projection

```sh
target/release/simulate scale slow-both slow-out late --workers 1000
target/release/simulate scale slow-both --keys uniform --workers 400
```

60 TB and 4 TB with Zipf keys, in 125,000 files with two scattered copies. Workers have 1 Gbit/s, eight cores and `--memory 8GiB`.
The costs are the worst of the runs at full speed: 70 CPU seconds a GB, and a result of 0.95 times the input. Each night has one seed, and takes
about three minutes of a core. The tables were recorded in `01ac851`. The needs are those of the neediest worker, as if nothing stayed in the page cache. A peak is the mean over a twentieth of the run.

With 5% of links at a tenth, the worst night takes **1.07** times the calm one on 400 workers, and **1.09** on 1,000. The promise is 1.5.
[The journal](slow-senders.md) says what had to change for that.

**400 workers, projected.** The limit is 2,496 s. On `uneven`, a third of the links have 20 to 80% of their rate.

| Night | Over calm | Seconds | Over the limit | Scan ends | Segments | Mean cores | Open tasks | Scratch GB | Stored GB | Read MB/s, mean / peak | Written MB/s, mean / peak | Leader CPU s, longest call |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `calm` | 1.00 | 2520 | 1.01 | 773 | 30047 | 4.5 | 46 | 265 | 307 | 256 / 536 | 253 / 410 | 103, 0.31 |
| `slow-in` | 1.05 | 2649 | 1.06 | 894 | 30239 | 4.4 | 96 | 286 | 324 | 251 / 710 | 251 / 455 | 115, 0.22 |
| `slow-both` | 1.07 | 2693 | 1.08 | 840 | 31448 | 4.5 | 96 | 287 | 324 | 253 / 581 | 250 / 427 | 113, 0.20 |
| `slow-out` | 1.05 | 2657 | 1.06 | 840 | 30398 | 4.5 | 46 | 289 | 318 | 256 / 580 | 251 / 412 | 112, 0.30 |
| `late` | 1.05 | 2638 | 1.06 | 773 | 30056 | 4.5 | 46 | 282 | 321 | 256 / 536 | 254 / 410 | 119, 0.21 |
| `wander` | 1.06 | 2680 | 1.07 | 897 | 30647 | 4.4 | 96 | 290 | 327 | 254 / 752 | 250 / 482 | 106, 0.22 |
| `recover` | 1.04 | 2623 | 1.05 | 871 | 31642 | 4.4 | 96 | 276 | 330 | 253 / 643 | 249 / 459 | 108, 0.22 |
| `uneven` | 1.38 | 3479 | 1.39 | 924 | 34474 | 4.3 | 82 | 343 | 387 | 241 / 594 | 238 / 485 | 162, 0.22 |
| `rack` | 1.01 | 2550 | 1.02 | 791 | 30269 | 4.5 | 93 | 273 | 311 | 256 / 443 | 253 / 441 | 109, 0.23 |
| `crash` | 1.04 | 2618 | 1.05 | 773 | 30043 | 4.3 | 46 | 265 | 309 | 249 / 536 | 244 / 410 | 127, 0.19 |
| `pause` | 1.00 | 2528 | 1.01 | 780 | 30445 | 4.5 | 47 | 266 | 308 | 255 / 452 | 253 / 434 | 113, 0.21 |
| `failover` | 1.01 | 2549 | 1.02 | 0 | 30046 | 4.6 | 46 | 269 | 311 | 256 / 536 | 258 / 410 | 113, 0.88 |

**400 workers with uniform keys, projected.**

| Night | Over calm | Seconds | Over the limit | Scan ends | Segments | Mean cores | Open tasks | Scratch GB | Stored GB | Read MB/s, mean / peak | Written MB/s, mean / peak | Leader CPU s, longest call |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `calm` | 1.00 | 2696 | 1.08 | 784 | 26592 | 4.2 | 40 | 269 | 309 | 239 / 442 | 237 / 451 | 78, 0.11 |
| `slow-both` | 1.06 | 2867 | 1.15 | 812 | 27021 | 4.1 | 40 | 278 | 324 | 236 / 567 | 233 / 387 | 74, 0.14 |

**1,000 workers, projected.** The limit is 998 s.

| Night | Over calm | Seconds | Over the limit | Scan ends | Segments | Mean cores | Open tasks | Scratch GB | Stored GB | Read MB/s, mean / peak | Written MB/s, mean / peak | Leader CPU s, longest call |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `calm` | 1.00 | 1051 | 1.05 | 301 | 77197 | 4.3 | 47 | 100 | 123 | 245 / 554 | 243 / 416 | 94, 0.54 |
| `slow-in` | 1.02 | 1073 | 1.07 | 360 | 78828 | 4.3 | 47 | 109 | 129 | 245 / 520 | 246 / 487 | 97, 0.53 |
| `slow-both` | 1.09 | 1141 | 1.14 | 331 | 77506 | 4.3 | 47 | 112 | 131 | 241 / 478 | 238 / 439 | 99, 0.50 |
| `slow-out` | 1.08 | 1130 | 1.13 | 332 | 77834 | 4.3 | 47 | 112 | 128 | 242 / 459 | 237 / 411 | 92, 0.34 |
| `late` | 1.05 | 1107 | 1.11 | 301 | 77064 | 4.4 | 47 | 112 | 129 | 246 / 541 | 246 / 432 | 95, 0.33 |
| `crash` | 1.01 | 1057 | 1.06 | 301 | 77188 | 4.3 | 47 | 102 | 123 | 244 / 541 | 242 / 416 | 99, 0.49 |

The leader's CPU time is real, and was taken on a busy machine. A new leader does not know when the scan ended, hence the 0.
With only four cores, and an earlier placement, a calm night on 400 workers was projected at 3,284 s.

**Not projected:** `wander`, `recover`, `uneven`, `rack`, `pause` and `failover` on 1,000 workers, and the other nights with uniform keys.

### When two hours holds

The worst night above takes 58 minutes on 400 workers, and two hours is 2.1 times that. That margin rests on these:

- The network carries every worker's link at once, between any two racks. A fabric that gives each worker under half of its rate misses two hours.
- Rows cost about what the nightly ones do. On eight cores, the join is bound by CPU from about 120 CPU seconds a GB, and misses two hours
  at about 350. A result of over three times the input misses it too.
- Scratch holds 2.7 times a share, and disks keep up with the peaks above, in small reads. The table was made with disks that are never the limit; `simulate scale --help` lists the flags for slower disks, oversubscribed racks and S3.
- Each input file has two copies.
- TCP does as well among 400 machines as among 100. Pulls are megabytes at this size, far larger than in any run above.

Those thresholds are arithmetic on the figures here, and were not simulated.

## The coordinators at full size

```sh
target/release/simulate standins --workers 1000 --speed 4 --kill-at 0.1,0.7
target/release/simulate standins --workers 400 --speed 10 --kill-at 0.1,0.7
```

Three real coordinators, with TLS and the machine's disk, run the same job from its attach to its commit. The stand-ins work 4 and 10 times as
fast as real workers, which asks more of the leader in each second. All sessions share a modelled link of 1 Gbit/s. The leader is killed twice.
These are single runs, recorded in `c6f7eec`, at a low priority on a busy machine (load 45 to 160 on 32 cores).

| | 1,000 workers | 400 workers | Bar |
|---|--:|--:|--:|
| The join, in seconds | 288 | 273 | |
| The calm projection at that speed | 262 | 275, with uniform keys | |
| Segments | 76,053 | 28,408 | |
| CPU of all three coordinators, in cores | **0.30** | 0.24 | 2 |
| Peak memory of any, in MiB | **352** | 306 | 2,048 |
| Commit, in seconds from the last copy until the client knows | **1.5** | 0.7 | 5 |
| Resumed, in seconds from each kill | **3.7, 4.9** | 2.7, 2.8 | 10 |
| The leader's longest silence, in seconds | 4.0 | 1.4 | |
| MB that the leader sent, and received | 1,475, 789 | 562, 412 | |
| Disk of a coordinator, in MiB | 64 | 64 | |
| Attaching both tables, in seconds | 2.6 | 1.7 | |
| `status`, and listing the result for `export`, in seconds | 0.06, 0.08 | 0.03, 0.03 | |

A job has resumed when every stand-in is in session with the new leader and has its list of sources, and new work has been ordered.
Stand-ins answer at once, so the commit has none of a real worker's syncs, nor the attach its reading of every file.

One earlier run missed a bar. At `--speed 30` and a load of 130, its first failover took 16 s, and its commit 4.6 s. The stand-ins were
starved of processor time, and fell silent for so long that the leader counted them as down.

### A year of nights

```sh
target/release/simulate standins --workers 1000 --gigabytes 0.5 --file-megabytes 0.25 --speed 20 --nights 365
```

Each night attaches both tables again and replaces the result, so that is 1,095 jobs. They are small, with 2,000 files and 3,300 segments,
since a year at full size would take half a day. What a job leaves behind depends on the workers, and not on its size.

| After night | 1 | 15 | 30 | 217 | 218 | 365 |
|---|--:|--:|--:|--:|--:|--:|
| Peak memory, MiB | 100 | 134 | 154 | 154 | 154 | 154 |
| Disk, MiB | 1 | 23 | 23 | 23 | 32 | 32 |

The store's file grows in steps. The catalog keeps the last 10,000 jobs and 20,000 tombstones, at a few hundred bytes a job, and about 20 bytes for good for each older `--job-id`.
Three nights at full size, in the starved run above, left 65 MiB on disk after each, and peaked at 457 MiB.
