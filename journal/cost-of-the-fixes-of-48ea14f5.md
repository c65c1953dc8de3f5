# What the fixes of 48ea14f5 cost

Release builds of 48ea14f5 and 9a6bd538 alternated three times, on a machine of 32 cores that ran nothing else. Its host was busy during the third pair: the processors waited 763 s and 1,690 s for it, against under 100 s in the others.

```sh
testbed generate tiny --bytes 1MB --files 2
lazyjoin join tiny/scans tiny/parcels --on parcel_id --into d --format delta --append    # the mean of 20
testbed scenario calm --size small --runs 1 --seed 1
testbed month disks --nights 3 --only-nights
testbed month delta --size small --nights 3 --only-nights
```

| Seconds | 48ea14f5 | 9a6bd538 |
|---|---|---|
| A tiny append | 0.463, 0.489, 0.477 | 0.480, 0.487, 0.642 |
| Small and calm | 7.6, 7.8, 7.8 | 7.8, 7.7, 10.2 |
| Disks, the first refresh | 41.4, 39.5, 40.1 | 43.4, 42.4, 69.4 |
| Disks, three nights | 3.9 3.8 3.6; 4.0 3.9 3.8; 3.6 7.1 7.7 | 7.9 7.7 7.8; 7.0 7.2 7.1; cut off |
| Delta, the first refresh | 22.1, 20.4, 22.8 | 21.9, 22.0, 21.9 |
| Delta, the first night | 26.9, 27.1, 26.9 | 26.7, 27.0, 28.5 |

Limits of 110 s and 70 s on the last two commands cut off the nights of one run on disks, and the later nights of every run with Delta.

**The one large cost is the refreshed night on the workers' disks, which doubled.** Its CPU time and link bytes hardly changed. That fits [the fix of W12](bug-w12-a-refresh-keeps-a-rotten-copy.md), which reads 10 GB back from disk, but that fix was not timed alone.
The cost grows with the table and not with the night's changes.

Not timed: shared relations and checks in SQL, the Spark plugin's commits, the stamps of a table with many files, and `recover`.

A second series alternated 48ea14f5 with 53cfc4dc, on `testbed scenario slow-both --calm-seconds 28 --size standard --runs 1 --seed 1 --no-check`.
It took 32.8, 32.7 and 32.9 s before, and 33.0, 32.5 and 33.0 s after. The CPU seconds were 379, 371 and 382, against 387, 364 and 391.
