# What the correctness fixes cost a calm join

**A calm join on a cluster takes 2% longer, and a local join 8% longer.** Commit `6a924ec` is from before the fixes, and `247266b` has the first 34 commits of them.
Later commits are not in these figures, and [were timed separately](#the-later-fixes).

Release builds of the two alternated, three times each, on an idle machine with 32 cores and with all files in memory. So a sync costs nothing here, and reading a file back
costs only its checksum. On real disks both cost more, which was not measured. All runs had the same data, and their results were not compared with DuckDB's.

| What | Before: median (range) | After: median (range) | Change | Do the ranges overlap? |
|---|--:|--:|--:|---|
| `calm` at the standard size, seconds | 28.04 (27.91 to 28.33) | 28.64 (28.64 to 28.95) | +2.1% | no |
| Its CPU seconds, on all nodes | 439 (427 to 449) | 476 (440 to 490) | +8% | yes |
| Its MB on the links | 6,229 (6,224 to 6,292) | 6,248 (6,228 to 6,248) | +0.3% | yes |
| Its largest worker, MiB | 105 (104 to 105) | 104 (104 to 106) | none | yes |
| A local join of 2 GB, with no cluster, seconds | 7.92 (7.49 to 8.06) | 8.53 (8.44 to 9.36) | +7.7% | no |
| Attaching the larger of those tables to 4 workers on loopback, seconds | 0.19 (0.19 to 0.20) | 0.54 (0.52 to 0.56) | +0.35 s | no |
| The same join on those workers, seconds | 4.96 (4.69 to 5.32) | 5.19 (5.09 to 5.43) | +5% | yes |
| Exporting its result of 1,423 MiB, seconds | 2.76 (2.67 to 3.08) | 2.87 (2.87 to 3.14) | +4% | yes |

Where the ranges overlap, three runs do not show a change. The runs do not say which fix costs what.

```sh
target/release/testbed night calm --seed 1 --runs 1 --no-check --binary BUILD/lazyjoin --data /dev/shm/data --work /dev/shm
target/release/testbed generate /dev/shm/g --bytes 2GB --files 64
lazyjoin join /dev/shm/g/scans /dev/shm/g/parcels --on parcel_id --into /dev/shm/out
lazyjoin local --workers 4 --data /dev/shm/c --input /dev/shm/g      # then attach, join and export
```

## The later fixes

**The later fixes cost a calm join nothing that three runs can show.** There were two comparisons, each made as above, but with seeds 1 to 3. They do not cover object storage, local joins, restarts or real disks,
so the costs that the journal gives for those were not timed. The second has none of the commits after `0f494292`, of which one changes how a scan counts its memory.

| What | Before: median (range) | After: median (range) | Do the ranges overlap? |
|---|--:|--:|---|
| `659d62f` to `0e7bf43`: `calm` at the standard size, seconds | 28.64 (28.58 to 28.70) | 28.55 (28.55 to 28.59) | yes |
| Its workers' CPU seconds | 466 (431 to 495) | 450 (422 to 455) | yes |
| `0e7bf43` to `0f494292`: `calm` at the standard size, seconds | 28.70 (28.56 to 28.90) | 28.87 (28.69 to 29.91) | yes |
| Its workers' CPU seconds | 465 (458 to 495) | 459 (437 to 530) | yes |

The run of 29.91 s had to wait for the processors of its host. The same runs timed [the slow nights](bug-f9-slow-links-and-short-joins.md#the-last-measurement).
