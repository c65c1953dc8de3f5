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
