# What the fixes after d6c88c6 cost, and their last checks

The fixes add checks to scans, attaches and commits, and results gained [statistics and indexes](result-indexes.md). The question was whether an ordinary join on a cluster got slower.

## The cost

Release builds of d6c88c6 and 3eda021 alternated three times on a quiet machine of 32 cores, at the fast size, where processors are the limit. All 12 results matched DuckDB's.

```sh
target/release/testbed scenario calm slow-both --size fast --runs 1 --seed 1 --data /dev/shm/data --work /dev/shm    # d6c88c6 takes the size as flags
```

| Median / worst | Night | Seconds | Workers' CPU seconds | Result, MB |
|---|---|--:|--:|--:|
| d6c88c6 | `calm` | 13.7 / 14.9 | 353 / 376 | 4,443 / 4,444 |
| 3eda021 | `calm` | 14.0 / 14.2 | 357 / 358 | 4,464 / 4,468 |
| d6c88c6 | `slow-both` | 15.5 / 15.6 | 364 / 370 | 4,442 / 4,443 |
| 3eda021 | `slow-both` | 15.0 / 15.0 | 348 / 357 | 4,470 / 4,471 |

No change in time shows, though calm runs of one build differ by up to 16%, which could hide a small one. The result grew by 0.5%. The standard size, little memory and object storage were not timed in this way.

## The last checks

[The independent audit](audit-of-the-commit-rules.md) ended before the pacing of requests, the indexes and the manifests in pieces. So its rig ran again, unchanged, with `--small`. No run had a violation.

| Seed | Commit | S3 | Minutes | Requests | Faults |
|---|---|---|--:|--:|--:|
| 9301 | 3eda021 | no | 7.7 | 1,894 | 50 |
| 9304 | 3eda021 | no | 8.6 | 4,270 | 47 |
| 9305 | b6c716e | yes | 10.1 | 4,219 | 33 |
| 9306 | b6c716e | yes | 9.6 | 3,319 | 58 |

Seeds 9302 and 9303 never started, because four runs were installing into one Python environment at once. The simulator passed 6,000 fresh seeds from 61,000,000 on a0b0e1e.

The guards on formats caught one real mistake on the way. A new field of `Layout` had changed the stored digest of a request with `--layout`, so that its repeat after an upgrade would have looked like another job.

## The suite is bound by its forks

With 32 threads on a quiet machine, the process of the `binary` tests had 4.5 GB after 13 minutes, and had used 32 minutes of processor time itself, while the machine was 86% idle.
With 12 threads and no line tables, on a busy machine, the same tests took 11.5 minutes. [Forks](bug-new-two-tests-on-a-starved-machine.md#the-causes) are the likely cause, so a process for each module is the thing to try.
