# A month of changing tables

## The problem

The nightly data is one frozen day, so it cannot show what a refresh saves. A refresh is measured on 60 days of scans over 30 nights, and every easy choice in the generator would flatter it.
So the generator came first, before any design could lean on it.

## The choices

| Question | Chosen | Why not the other |
|---|---|---|
| How is a night made? | A file's name determines its rows, and a night is a list of names. | Keeping the parcels in memory and changing them would make night 30 cost 30 nights, and two machines could not each make their share. |
| How is a parcel's history known? | One draw for each parcel and night, from a forked generator. | A list of changes for each night would have to be replayed. The draws take well under a second for 8 million parcels. |
| Where do late scans go? | The 14 days before, mostly recent ones, in one file for each day and night. | One late day would touch too few groups. All 59 would add 1,300 tiny files in a month, which slows the full join that a refresh is compared with, and so flatters the ratio. |
| When does a parcel expire? | With the last of its first five days. | Expiring it with its first day leaves the oldest four days' scans unmatched, and changes the share of unmatched rows that other benchmarks assume. Its 5% of later scans do lose their parcel, so expiry still makes dirty keys. |
| What is popular? | The first 1% of Zipf's ranks, scanned every day and never expiring. | With every key tied to five days there would be no old, hot keys, and those are what make "redo each key that has a new scan" useless. |

## What it gives

At the standard size of 5.12 GB there are 121 million scans in 240 files, and 8.4 million parcels in 65. Making night 0 and stepping twice took 19 s on a busy machine of 32 cores.
DuckDB counted these at a quarter of that size, after night 2:

| Measure | Value | What follows for a refresh |
|---|--:|---|
| Matched scans that belong to keys seen on over 30 days | 53% | |
| Matched scans whose key has a scan in the newest day | 56% | Calling every key with a new scan dirty would redo over half of the join. |
| Distinct keys of one day, over all parcels | 6% | A day's group needs a sixteenth of the small table. All 60 groups together need it 3.6 times. |
| Scans of the most popular key | 3.1% | That is the least that night 31 can cost. |
| Scans of the median key | 4 | |

## A surprise

We expected `rewritten` parcels to be much cheaper than `dumped` ones. At the standard size a day has 130,000 parcels, so a change to one in a thousand reaches every file: 64 of the 65 were new after one night.
The two differ only in that a rewritten file keeps its order and its set of keys, so that a file can be compared with its predecessor. Only deletion vectors, in Delta or Iceberg, make a night's change to the small table small in bytes.

## The first runs at the standard size

All have the tables on the workers' disks, and are single runs. Ratios are over one full join by the older build.

| Build, over | Machine | Nights | First night's time | A night's time | Link bytes | CPU |
|---|---|--:|--:|--:|--:|--:|
| 0235cd2c, over 0d4c4ea, which costs what d6c88c6 does | quiet | 5 | 1.24 | 0.195 (worst 0.226) | 0.091 | 0.153 |
| 0235cd2c, over d6c88c6, release builds | shared | 5 | 1.21 | 0.205 (worst 0.22) | 0.092 | 0.148 |
| 91ff183a, over d6c88c6 | waited for its host half as long as it ran | 13 | 1.14 | 0.32 (worst 0.475) | 0.103 | 0.18 |
| The bars | | 30 | 1.5 | 0.10 (0.5) | 0.08 | 0.10 |

In the first, both builds had the coordinator's crates at optimization level 1. Its full join took 28.6 s, 6,329 MB and 369 CPU seconds, and a night 5.6 s, 577 MB and 56.5. Nights 0 and 5 equalled DuckDB's rows,
and the result was then 1.037 times a fresh one. The second had the same seed, and was checked likewise. The third ran out of time before any night but the first was checked.

[The design](refresh.md#against-the-bars) expected 2.7 s, 340 MB and 31 s. A night's bytes need about 2.3 s of the links, and its CPU 1.8 s of 32 cores. Their sum is less than the night, so my guess is that the stages overlap neither.

## The whole month

This is one run of 0a9a5dfc, after [the night was made faster](a-faster-night.md), over one full join by d6c88c6. It has the standard size, seed 2, and a quiet machine, whose processors are slower than the one above: the full join took 29.5 s, 6,321 MB and 523 CPU seconds.
Nights 0 and 31 equalled DuckDB's rows, and every night between was incremental.

| On the workers' disks | Seconds | Time | Link bytes | CPU |
|---|--:|--:|--:|--:|
| Mean of 30 nights | 3.72 | **0.126** | 0.061 | **0.141** |
| The bars | | 0.10 | 0.08 | 0.10 |
| The worst night, which renewed the index (bar 0.5) | 4.77 | 0.16 | 0.090 | 0.16 |
| The first night (bar 1.5) | 35.6 | 1.21 | 1.24 | 1.01 |
| The most popular key changes | 5.03 | 0.17 | 0.088 | 0.17 |

After 30 nights the result with its index was 1.18 times a fresh one with its own, against a bar of 1.25. **Time and CPU miss their bars, and the CPU has hardly fallen.** A night's 74 CPU seconds are 2.3 s of the machine's 32 cores.

With all three tables in Delta on S3, the full join took 45.8 s, 7,426 MB and 432 CPU seconds, and the first refresh 1.16 times as long. The run reached its time limit while it checked night 3, so only night 0 was checked.

| Delta in S3 | Seconds | Time | Link bytes | CPU |
|---|--:|--:|--:|--:|
| Night 1, which downloads the result's keys and the index | 16.8 | **0.37** | 0.187 | **0.20** |
| Night 2 | 16.8 | **0.37** | 0.125 | **0.17** |
| The bars | | 0.20 | 0.20 | 0.15 |

Of night 3's 16 s, 3 passed before the first stage, the tally took 2.9, the join 5.2, and the commit 4.9. So half of it lies outside the stages.
The likely cause is that one worker reads and writes the log over one link, and each night's commit adds all 2,000 files again with new vectors. Fewer, larger result files are the next thing to try.

These ran at an eighth of the size, on a very busy machine, so their times and CPU are left out unless links set them.

| Case | Result |
|---|---|
| Parcels rewritten, 30 nights | 0.061 of the link bytes; 1.20 times a fresh result |
| Parcels dumped anew, 5 nights | 0.054 of the link bytes, against a bar of 0.15 |
| A full outer join, 3 nights | 0.072 of the link bytes |
| Links of 3 Mbit/s, one of 20 at a tenth, rows not checked | 17.8, 20.0 and 16.6 s, against 15.3, 15.8 and 16.2 calm: 1.17, **1.27** and 1.03 times, where the bar is 1.25 |

An earlier try at the last case took 107 s for one night. All links had just slowed a hundredfold, the leader still had their old rates, and so each worker that took the last task seemed to crawl and lost it.
The leader forgets rates after 30 idle seconds, so the runs above pause for that long before a night. That case itself is not mended.
