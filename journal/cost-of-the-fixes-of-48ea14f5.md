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

## Commit 4ed2b8b7, with the roll call and the later manifests

Release builds, alternated three times, no warm-up, 32 cores (AMD EPYC) running nothing else. All runs exited with 0. No result was checked against DuckDB.
The host was busy in the first run of 48ea14f5: processors waited 85.7, 8.5, 4.9 s (48ea14f5) and 3.2, 9.9, 6.9 s (4ed2b8b7).
Small figures are per command, with process start. The mid table is 359 MiB, just written, so probably in the page cache.

| | 48ea14f5 | 4ed2b8b7 |
|---|---|---|
| first tiny load, ms | 70.9, 61.3, 74.5 | 79.7, 68.8, 70.5 |
| tiny `load --replace`, mean of 30, ms | 59.2, 48.1, 55.4 | 66.5, 59.5, 58.7 |
| tiny join, mean of 30, ms | 68.2, 63.5, 73.7 | 76.5, 71.5, 71.7 |
| drop, mean of 30, ms | 27.6, 27.0, 30.0 | 34.7, 33.9, 36.3 |
| attach mid, ms | 139, 145, 136 | 141, 148, 150 |
| load mid, ms | 2132, 2065, 2096 | 2111, 2034, 2176 |
| export attached, mean of 3, ms | 644, 556, 614 | 617, 597, 633 |
| export loaded, mean of 3, ms | 592, 573, 615 | 633, 570, 632 |
| cat attached, mean of 2, ms | 1590, 1663, 1812 | 1681, 1599, 1638 |
| cat loaded, mean of 2, ms | 1636, 1614, 1582 | 1586, 1665, 1664 |
| Delta, first commit, ms | 444, 531, 515 | 528, 531, 424 |
| Delta append, mean of 10, ms | 483, 499, 464 | 505, 506, 500 |
| slow-both, s | 33.4, 32.6, 32.4 | 32.4, 32.9, 32.5 |
| slow-both, CPU s | 407.5, 363.8, 366.6 | 365.9, 372.9, 383.6 |
| slow-both, link MB | 6162, 6181, 6148 | 6174, 6154, 6175 |
| whole script, s | 127.0, 102.1, 103.3 | 106.8, 103.7, 104.9 |

Build, then each run (bash):

```sh
cargo build --release -p lazyjoin -p lazyjoin-testbed && mkdir in && target/release/testbed generate in/tiny --bytes 1MB --files 2 && target/release/testbed generate in/mid --bytes 400MB --files 8
```

```sh
R=$PWD; L=$R/target/release/lazyjoin; W=$(mktemp -d -p $R); cd $W; O=; F=0
t(){ k=$1; n=$2; s=$(date +%s%N); for i in $(seq $n); do eval "timeout 30 $L $3" >/dev/null 2>err || { O+="$k=FAILED($(tail -c 150 err)) "; F=1; return; }; done; O+="$k=$(( ($(date +%s%N)-s)/n/1000 ))us "; }
$L local --workers 4 --data c --input $R/in >env 2>log & P=$!
for i in $(seq 200); do grep -q 'export LAZYJOIN_KEYS' env && break; sleep .1; done; sleep 2
eval "$(grep 'export LAZYJOIN' env)"
t first 1 'load s $R/in/tiny/scans'
t load 30 'load p $R/in/tiny/parcels --replace'
t join 30 'join s p --on parcel_id --into j$i'
t drop 30 'drop j$i'
t attach 1 'attach a mid/scans'
t loadmid 1 'load m $R/in/mid/scans'
t export_attached 3 'export a ea$i'
t export_loaded 3 'export m em$i'
t cat_attached 2 'cat a'
t cat_loaded 2 'cat m'
kill $P; wait $P; unset LAZYJOIN_COORDINATORS LAZYJOIN_KEYS
A='join $R/in/tiny/scans $R/in/tiny/parcels --on parcel_id --into d --format delta --append'
t delta_first 1 "$A"
t delta_append 10 "$A"
cd $R; rm -rf $W
timeout 100 target/release/testbed scenario slow-both --calm-seconds 28 --size standard --runs 1 --seed 1 --no-check >big 2>&1 || F=1
tail -c 1200 big; du -sm in/mid/scans; echo "$O"; exit $F
```

### Calm and late, on 4ed2b8b7 alone

48ea14f5 was not timed. A fresh machine of the same kind, no warm-up, results unchecked.
Processors waited 87.0, 16.6, 4.6 s for the host.

```sh
cargo build --release -p lazyjoin -p lazyjoin-testbed
target/release/testbed scenario calm late --size standard --runs 1 --seed 1 --no-check    # three times
```

| | Seconds | CPU s | Link MB | Over that run's calm |
|---|---|---|---|---|
| calm | 31.6, 31.5, 31.0 | 363.3, 350.0, 361.9 | 6082, 6091, 6103 | |
| late | 32.1, 31.0, 31.8 | 380.7, 349.1, 369.2 | 6142, 6122, 6136 | 1.02, 0.98, 1.03 (bar 1.25) |

slow-both over calm is 32.5 / 31.5 = 1.03 (bar 1.20), from the medians of two different series.
The testbed printed 1.16 to 1.19 in series 1, but that is over the assumed `--calm-seconds 28`, not a measured calm run.
Every run has seed 1, so one draw of data and victims.
Oddity, not looked into: in runs 2 and 3 of late, one sample of "out victims" read 124% and 578% full.

Calm took 31.5 s, against 28.4 s on d6c88c6. 48ea14f5 is as slow on `slow-both`, so these fixes are not the cause, which is unknown.

## Commit aba6f7a4

The small commands above, and `testbed scenario calm --size standard --runs 1 --seed 1 --no-check`, alternated with 48ea14f5 three times on an idle machine of 32 cores.

| | 48ea14f5 | aba6f7a4 | Ratio of medians |
|---|---|---|--:|
| first tiny load, ms | 57.5, 70.0, 72.2 | 73.5, 67.7, 83.4 | 1.05 |
| tiny `load --replace`, mean of 30, ms | 47.1, 52.2, 57.2 | 60.9, 57.7, 66.2 | 1.17 |
| tiny join, mean of 30, ms | 64.6, 67.7, 75.9 | 73.6, 72.9, 73.4 | 1.08 |
| drop, mean of 30, ms | 27.9, 29.6, 33.6 | 37.6, 32.5, 35.1 | 1.19 |
| attach mid, ms | 136, 141, 151 | 149, 139, 149 | 1.05 |
| load mid, ms | 1822, 2044, 2194 | 2207, 2235, 2156 | 1.08 |
| export attached, mean of 3, ms | 550, 604, 688 | 675, 609, 619 | 1.02 |
| export loaded, mean of 3, ms | 681, 588, 584 | 599, 570, 571 | 0.97 |
| cat attached, mean of 2, ms | 1605, 1694, 1604 | 1666, 1637, 1543 | 1.02 |
| cat loaded, mean of 2, ms | 1490, 1505, 1688 | 1647, 1546, 1657 | 1.09 |
| Delta, first commit, ms | 419, 413, 412 | 426, 529, 516 | 1.25 |
| Delta append, mean of 10, ms | 448, 489, 515 | 511, 482, 472 | 0.99 |
| standard calm, s | 31.3, 30.9, 31.2 | 31.0, 31.1, 31.2 | 1.00 |
| calm, CPU s | 370.6, 361.2, 386.9 | 380.2, 380.7, 373.3 | 1.03 |
| calm, link MB | 6101, 6094, 6090 | 6116, 6097, 6093 | 1.00 |
| calm, memory MiB | 83, 82, 83 | 84, 84, 83 | 1.01 |
| whole script, s | 115.1, 99.4, 104.5 | 110.4, 103.6, 103.5 | 0.99 |
| whole script, CPU s | 1561, 1257, 1306 | 1323, 1291, 1288 | 0.99 |
| processors waited for the host, s | 4.8, 8.4, 20.7 | 13.4, 15.6, 9.6 | |

Only `load --replace` and Delta's first commit are slower in every run. The latter may be noise, since 48ea14f5 took up to 531 ms for it in an earlier series. Later fixes were not timed.

## Slow links on commit 24d35c0a

K28's fix changed the scheduler, so three scenarios alternated with 48ea14f5 at the standard size, on seed 1, unchecked. The figures are seconds, with each run's ratio to its `calm`.

| | 48ea14f5 | 24d35c0a |
|---|---|---|
| `calm` | 30.8, 31.2, 31.2 | 31.3, 31.3, 31.0 |
| `slow-both` | 32.0 (1.04), 32.9 (1.05), 32.6 (1.05) | 32.5 (1.04), 33.4 (1.07), 33.0 (1.06) |
| `late` | 32.1 (1.04), 32.0 (1.02), 32.0 (1.03) | 31.9 (1.02), 32.5 (1.04), 31.9 (1.03) |

CPU time was higher in all nine pairs, by about 3 to 5%. The host was busier during two of the newer commit's runs.
