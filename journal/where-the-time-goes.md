# Where the time goes

The full join on 400 separate machines takes 1.27 times the least that its links need, calm or with 20 links at a tenth.
Machines hardly wait for each other. Of the calm night's 56 s over the limit, 30 are lost while the scan fills the cores, and 19 in the tail.

## The size

**This is 501 GB, and not the 64 TB of the real job.** The machines that we could rent have 32 GiB of disk each, and each must hold two shares of the input, its runs and two shares of the result.
About 4 GB a worker would fit. We kept the 1.25 GB of [the earlier runs](four-hundred-machines.md), so that they compare, and so that a run takes five minutes.
The number of workers is the real one. Each has one core, a link of 64 Mbit/s with an MTU of 9000, and `--memory 256MiB`. Keys are Zipf, and the input and the result have two copies.
A real worker has 128 times the data, so its pulls are far larger and its start and tail count for less. Its page cache also helps it less.

Traffic goes through tunnels on the workers' own cores. The processors of the middle 80% of the machines differ by a factor of 1.26, and the slowest has 0.38 of the fastest's speed. Speeds vary between runs too. Every column is a single run.

## The table, at cf155d66

```sh
fleet prepare --input-per-worker 1250MB     # with --mbit 64 --memory 256MiB
fleet scenario first calm slow-both
```

[The driver's page](../docs/development/fleet.md#where-the-time-goes) says how each row is counted. In short, the limit is the largest of three times: the bytes that had to cross the links, over their summed rate; the engine's CPU seconds over the cores; and the time for which a disk was busy.

|  | 400, calm | 400, 20 links at a tenth | 20, calm |
| --- | --- | --- | --- |
| Workers, and input | 400, 500.6 GB | 400, 500.6 GB | 20, 25.0 GB |
| Result | 11,109,561,434 rows, exact | 11,109,561,434 rows, exact | 564,157,367 rows, exact |
| **Time** | **263.7 s** | **278.1 s** | **213.4 s** |
| **The limit**, and the time over it | **207.2 s, 1.27** | **218.9 s, 1.27** | **177.2 s, 1.20** |
| Limit of the links | 207.2 s for 663.1 GB | 218.9 s for 668.9 GB | 177.2 s for 28.4 GB |
| Limit of the cores | 77.5 s | 80.3 s | 44.9 s |
| Limit of the disks | 2.5 s | 2.6 s | 2.0 s |
| Sent again, over the input | 1.0% | 2.6% | 0.1% |
| Splits scanned again | 3.2% | 8.1% | 0.0% |
| Moves; sound links ever called slow | 783; 71 | 1,432; 52 | 3; 0 |
| Scan ended: 50%, 90%, last | 31.5, 44.4, 57.8 s | 31.2, 45.1, 93.1 s | 17.2, 21.4, 24.1 s |
| Shuffle ended: 50%, 90%, last | 223.1, 231.3, 251.5 s | 243.1, 245.4, 273.0 s | 183.7, 196.1, 211.2 s |
| Join ended: 50%, 90%, last | 223.5, 231.6, 251.6 s | 243.4, 245.6, 273.1 s | 183.9, 196.2, 206.4 s |
| Second copy ended: 50%, 90%, last | 248.3, 252.0, 259.2 s | 269.0, 271.9, 275.0 s | 201.0, 210.6, 211.4 s |
| Read-back ended: 50%, 90%, last | 261.0, 264.0, 265.0 s | 276.0, 279.0, 279.0 s | 213.0, 214.0, 214.0 s |
| Pulls, and their median size | 6,627,601, 20 KB | 6,781,422, 20 KB | 46,526, 73 KB |
| A pull: median, slowest 1% | 165 ms, 1,207 ms | 167 ms, 1,315 ms | 146 ms, 2,309 ms |
| Its first byte: median, slowest 1% | 125 ms, 1,002 ms | 121 ms, 1,136 ms | 98 ms, 367 ms |
| A copy: median, slowest 1% | 38,030 ms, 88,620 ms | 34,451 ms, 83,975 ms | 12,277 ms, 26,066 ms |
| **Up to the 90%** of the copies (and of the scan) | 252 s (44 s) | 272 s (45 s) | 211 s (21 s) |
| Computing | 25.0% (79%) | 24.6% (76%) | 9.8% (72%) |
| Sending or receiving | 72.0% (16%) | 71.5% (19%) | 83.2% (21%) |
| On disk | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) |
| Waiting for a sender whose cores are full | 0.3% (2%) | 0.3% (2%) | 0.1% (1%) |
| Waiting for a sender whose link is full | 0.9% (2%) | 1.0% (2%) | 0.5% (1%) |
| Waiting for a sender that has a fault | 0.0% (0%) | 0.1% (0%) | 0.0% (0%) |
| Waiting for a sender with time to spare | 0.1% (0%) | 0.1% (0%) | 0.0% (0%) |
| Waiting for others' scans, with too little to pull | 0.1% (1%) | 0.4% (1%) | 0.6% (6%) |
| Waiting with too little to pull, after the scan | 0.1% (0%) | 0.8% (0%) | 0.7% (0%) |
| Waiting for others to finish | 1.6% (0%) | 1.2% (0%) | 5.2% (0%) |
| Use of the inbound links | 84.1% (46%) | 81.8% (47%) | 85.1% (54%) |
| Use of the cores: the engine | 30.5% (51%) | 29.4% (50%) | 21.1% (60%) |
| Use of the cores: all else | 28.6% (26%) | 28.1% (25%) | 20.8% (17%) |
| Use of the cores: stolen | 8.4% (13%) | 9.3% (13%) | 9.1% (8%) |
| Use of the disks | 0.7% (1%) | 0.7% (1%) | 0.6% (2%) |
| Scan: why the last tenth were last | more work for its cores 31, a slower machine 5, more work for its link 3, waiting for others 1. The very last: a slower machine (bytes 0.92, speed 0.82 of the median's) | more work for its cores 28, a slower machine 11, waiting for others 1. The very last: more work for its cores (bytes 0.98, speed 0.88 of the median's) | a slower machine 1, more work for its cores 1. The very last: a slower machine (bytes 0.82, speed 0.76 of the median's) |
| Shuffle: why the last tenth were last | more work for its link 30, waiting for others 10. The very last: waiting for others (bytes 1.02, speed 0.80 of the median's) | more work for its link 40. The very last: more work for its link (bytes 1.09, speed 0.86 of the median's) | waiting for others 2. The very last: waiting for others (bytes 1.00, speed 1.19 of the median's) |
| Join: why the last tenth were last | more work for its link 31, waiting for others 9. The very last: waiting for others (bytes 1.03, speed 0.80 of the median's) | more work for its link 37, a slower machine 1. The very last: more work for its link (bytes 1.08, speed 0.86 of the median's) | waiting for others 2. The very last: waiting for others (bytes 1.07, speed 1.16 of the median's) |
| Second copy: why the last tenth were last | waiting for others 21, more work for its link 19. The very last: more work for its link (bytes 1.08, speed 0.86 of the median's) | waiting for others 21, more work for its link 17. The very last: more work for its link (bytes 1.03, speed 0.97 of the median's) | waiting for others 2. The very last: waiting for others (bytes 0.99, speed 1.00 of the median's) |
| Read-back: why the last tenth were last | waiting for others 40. The very last: waiting for others (bytes 1.01, speed 0.96 of the median's) | waiting for others 39. The very last: waiting for others (bytes 1.00, speed 1.05 of the median's) | waiting for others 2. The very last: waiting for others (bytes 0.94, speed 0.93 of the median's) |

## What it says

- **The links are the limit, and they are 96% full from 68 s to 240 s.** Waiting of all kinds is 3% of the machines' time. So coordination is not the trouble. Fewer bytes, and fuller links at both ends of the run, are all that can help.
- **The scan costs 30 s.** Until 44 s the cores are full and the links 46% used. A worker may open only 128 MiB of tasks that wait for the scan, which is three of them, so there is too little to pull.
  The rows of popular keys need no other worker's scan, but only 2 of their tasks were joined in the first 20 s.
- **The tail costs 19 s.** Half of the workers had their last copy at 248 s and the last at 259 s. That one's inbound link was full for its last 36 s, with six copies of 40 MB. Targets were chosen by their number of flows, and one that had just ended its pulls looked idle. The read-back took 4 s more.
- **The limit itself holds 30 s that 20 workers do not need.** The shuffle is 0.63 of the input on 400, and 0.42 on 20. The list of popular keys is [twenty times shorter](full-links.md#what-stands-in-the-way) there.
- **No design could go under 110 s here** with a result of this size, since its second copy alone is 351 GB. The calm night took 2.4 times that.
- **The false verdicts have two causes.** From 35 s, 30 inbound links were rated at 1 to 40% while their workers sent at full rate. Those workers were pulling the few small rows of their popular keys, in pulls of 1 KB that were weighed as pulls of 128 KB.
  And at 5 s, 12 outbound links were rated low amid the first 400 handshakes. They lost their splits, so had nothing by which to show that they were sound, and kept their rating for 35 to 55 s.
- "Computing" includes the kernel, the tunnels and stolen time. The engine had about half of a core during the scan, and the tunnels and the kernel a quarter.
- The calm run on 20 had a tail of 15 s behind one worker, whose outbound link had been half idle earlier. With a slow link, the same 20 took 205.8 s.

## Again, with two levels and fewer false verdicts

This engine is 13c1a914, which [partitions in two levels](two-levels.md), with [the cures for full links](full-links.md). It lacks the cheaper receiver and the read-back that runs during the join.
It ran on other machines, which had 14% of their time stolen where the first had 8%. So the two tables' times do not compare. On 20 of these machines the two nights took 199.7 s and 208.4 s.

|  | calm | 20 links at a tenth |
| --- | --- | --- |
| Workers, and input | 400, 500.6 GB | 400, 500.6 GB |
| Result | 11,109,561,434 rows, exact | 11,109,561,434 rows, exact |
| **Time** | **261.5 s** | **284.4 s** |
| **The limit**, and the time over it | **207.2 s, 1.26** | **218.0 s, 1.30** |
| Limit of the links | 207.2 s for 663.2 GB | 218.0 s for 666.2 GB |
| Limit of the cores | 85.0 s | 87.7 s |
| Limit of the disks | 3.3 s | 3.8 s |
| Sent again, over the input | 0.3% | 0.7% |
| Splits scanned again | 1.3% | 4.8% |
| Moves; sound links ever called slow | 327; 21 | 1,825; 21 |
| Scan ended: 50%, 90%, last | 36.8, 49.3, 58.2 s | 40.4, 51.1, 74.7 s |
| Shuffle ended: 50%, 90%, last | 234.6, 237.4, 253.0 s | 252.5, 257.8, 262.8 s |
| Join ended: 50%, 90%, last | 234.9, 237.9, 253.3 s | 253.7, 258.3, 263.4 s |
| Second copy ended: 50%, 90%, last | 250.6, 253.3, 256.4 s | 268.8, 270.3, 273.4 s |
| Read-back ended: 50%, 90%, last | 262.0, 262.0, 262.0 s | 285.0, 285.0, 286.0 s |
| Pulls, and their median size | 6,656,816, 20 KB | 6,760,121, 20 KB |
| A pull: median, slowest 1% | 187 ms, 1,201 ms | 183 ms, 1,315 ms |
| Its first byte: median, slowest 1% | 137 ms, 1,011 ms | 134 ms, 1,131 ms |
| A copy: median, slowest 1% | 40,535 ms, 84,745 ms | 37,125 ms, 83,635 ms |
| **Up to the 90%** of the copies (and of the scan) | 253 s (49 s) | 270 s (51 s) |
| Computing | 37.4% (85%) | 36.5% (80%) |
| Sending or receiving | 60.3% (13%) | 60.2% (16%) |
| On disk | 0.0% (0%) | 0.1% (0%) |
| Waiting for a sender whose cores are full | 0.2% (1%) | 0.3% (1%) |
| Waiting for a sender whose link is full | 0.7% (0%) | 0.8% (1%) |
| Waiting for a sender that has a fault | 0.0% (0%) | 0.0% (0%) |
| Waiting for a sender with time to spare | 0.0% (0%) | 0.0% (0%) |
| Waiting for others' scans, with too little to pull | 0.2% (1%) | 0.4% (2%) |
| Waiting with too little to pull, after the scan | 0.0% (0%) | 0.7% (0%) |
| Waiting for others to finish | 1.2% (0%) | 1.0% (0%) |
| Use of the inbound links | 83.4% (47%) | 81.1% (46%) |
| Use of the cores: the engine | 33.3% (51%) | 32.2% (49%) |
| Use of the cores: all else | 29.8% (26%) | 28.9% (25%) |
| Use of the cores: stolen | 13.6% (15%) | 13.2% (15%) |
| Use of the disks | 0.9% (1%) | 1.0% (1%) |
| Scan: why the last tenth were last | more work for its cores 28, a slower machine 12. The very last: more work for its cores (bytes 0.77, speed 1.01 of the median's) | more work for its cores 26, a slower machine 14. The very last: a slower machine (bytes 0.78, speed 0.57 of the median's) |
| Shuffle: why the last tenth were last | more work for its link 35, more work for its cores 2, a slower machine 2, waiting for others 1. The very last: more work for its link (bytes 1.00, speed 0.88 of the median's) | more work for its link 25, a slower machine 13, more work for its cores 2. The very last: more work for its link (bytes 0.97, speed 0.97 of the median's) |
| Join: why the last tenth were last | more work for its link 33, more work for its cores 3, a slower machine 3, waiting for others 1. The very last: more work for its link (bytes 1.00, speed 0.88 of the median's) | more work for its link 24, a slower machine 13, more work for its cores 2. The very last: more work for its link (bytes 0.97, speed 0.97 of the median's) |
| Second copy: why the last tenth were last | waiting for others 39, more work for its link 1. The very last: waiting for others (bytes 1.00, speed 0.81 of the median's) | waiting for others 37, more work for its cores 1. The very last: waiting for others (bytes 1.00, speed 0.96 of the median's) |
| Read-back: why the last tenth were last | waiting for others 40. The very last: waiting for others (bytes 0.98, speed 0.88 of the median's) | waiting for others 37, a fault 1, more work for its cores 1. The very last: waiting for others (bytes 0.99, speed 0.70 of the median's) |

Less is sent again, and the rest is as it was. On the slow night the read-back took 11 s, and the summary named one slow disk.

## The questions for separate machines

Four hundred workers on one machine share 32 cores, so they measure that machine and not the design. These questions need a core, a kernel and a link for each worker:

1. How far from its hardware's limit is the full join on 400 workers, calm and with 20 links at a tenth? In which phase is the time lost, and what do workers wait for then?
2. [An earlier run](four-hundred-machines.md) left a minute unexplained, in which sound links were called slow and 4.5% of the input was sent again. Which verdicts cause that, and what were those workers really doing?
3. What do 20 workers with the same share and the same build do differently?

With [the census of popular keys](popular-keys.md), the cheaper receiver and the read-back beside the join:

4. How many bytes and seconds does the census save on 400 and on 20, beside the engine before it on the same machines? Do its exchange and the passing on of its list delay the scan?
5. What is the time on 400 over that on 20, in three runs of each?
6. How long does a failover of 2,000 modelled workers with 640 TB take, on a machine that runs nothing else? Ours is shared, and starves the model.

## A third time, with the census

**The bar of 1.25 is missed, and 400 workers became slower.** Three engines ran calm nights on the same machines, with 1.25 GB, one core and 64 Mbit/s for each worker.

| Engine | 400 workers | 20 workers | Ratio |
|---|--:|--:|--:|
| A: 28c7fe00, before the census | 259.2 s | 198.1 s | 1.31 |
| B: f7938cd7 and the census, with a threshold of 6 | 271.4, 277.5, 277.4 s | 198.3, 198.1, 196.6 s | 1.40 |
| C: 24f03378, with a threshold of 12 | 282.5, 279.5 s | 187.9, 190.5 s | 1.49 |

B and C hold many other changes too, so the differences are not the census's alone. After these runs the census was [turned off for the join on 400](popular-keys.md#on-400-machines-it-did-not-pay). That engine was not measured.
The table has A's run, B's second, and C's second on 400 and first on 20.

|  | 400: A | 400: B | 400: C | 20: A | 20: B | 20: C |
| --- | --- | --- | --- | --- | --- | --- |
| Workers, and input | 400, 500.6 GB | 400, 500.6 GB | 400, 500.6 GB | 20, 25.0 GB | 20, 25.0 GB | 20, 25.0 GB |
| Result | 11,109,561,434 rows, exact | 11,109,561,434 rows, exact | 11,109,561,434 rows, exact | 564,157,367 rows, exact | 564,157,367 rows, exact | 564,157,367 rows, exact |
| **Time** | **259.2 s** | **277.5 s** | **279.5 s** | **198.1 s** | **198.1 s** | **187.9 s** |
| **The limit**, and the time over it | **207.1 s, 1.25** | **207.6 s, 1.34** | **207.2 s, 1.35** | **176.5 s, 1.12** | **172.6 s, 1.15** | **173.9 s, 1.08** |
| Limit of the links | 207.1 s for 662.8 GB | 207.6 s for 664.4 GB | 207.2 s for 663.0 GB | 176.5 s for 28.2 GB | 172.6 s for 27.6 GB | 173.9 s for 27.8 GB |
| Limit of the cores | 84.2 s | 86.7 s | 86.2 s | 52.8 s | 50.3 s | 59.4 s |
| Limit of the disks | 4.1 s | 9.5 s | 7.9 s | 2.3 s | 3.0 s | 3.8 s |
| Sent again, over the input | 0.5% | 2.5% | 1.3% | 0.0% | 1.3% | 0.0% |
| Splits scanned again | 0.9% | 1.5% | 1.1% | 0.0% | 0.0% | 0.0% |
| Moves; sound links ever called slow | 236; 16 | 472; 20 | 218; 11 | 0; 0 | 2; 0 | 0; 0 |
| Scan ended: 50%, 90%, last | 34.9, 48.7, 61.5 s | 49.9, 66.7, 83.6 s | 41.9, 56.1, 67.1 s | 19.5, 25.4, 27.2 s | 20.5, 24.9, 26.7 s | 21.7, 29.5, 32.7 s |
| Shuffle ended: 50%, 90%, last | 233.5, 236.1, 251.5 s | 240.9, 243.2, 258.5 s | 236.7, 238.7, 239.8 s | 184.9, 186.4, 186.6 s | 181.4, 182.5, 183.0 s | 180.2, 180.9, 181.2 s |
| Join ended: 50%, 90%, last | 233.9, 236.5, 251.8 s | 241.3, 243.7, 259.0 s | 237.2, 239.1, 249.7 s | 185.1, 186.6, 187.0 s | 181.7, 182.9, 183.2 s | 180.5, 181.2, 181.8 s |
| Second copy ended: 50%, 90%, last | 249.9, 253.2, 258.8 s | 253.8, 261.6, 275.2 s | 248.1, 263.5, 277.9 s | 197.4, 197.7, 197.9 s | 195.9, 196.7, 197.3 s | 186.7, 187.5, 187.6 s |
| Read-back ended: 50%, 90%, last | 258.1, 258.7, 258.9 s | 277.0, 277.1, 277.2 s | 278.3, 278.5, 278.7 s | 197.9, 198.0, 198.0 s | 197.5, 198.0, 198.0 s | 187.7, 187.8, 187.8 s |
| Pulls, and their median size | 6,636,958, 20 KB | 6,757,428, 19 KB | 6,481,078, 20 KB | 46,396, 73 KB | 41,957, 74 KB | 45,548, 73 KB |
| A pull: median, slowest 1% | 186 ms, 1,224 ms | 159 ms, 1,249 ms | 169 ms, 1,270 ms | 145 ms, 2,260 ms | 152 ms, 2,250 ms | 143 ms, 2,369 ms |
| Its first byte: median, slowest 1% | 136 ms, 1,050 ms | 125 ms, 1,065 ms | 129 ms, 1,099 ms | 99 ms, 375 ms | 101 ms, 329 ms | 95 ms, 321 ms |
| A copy: median, slowest 1% | 38,118 ms, 86,006 ms | 32,058 ms, 83,131 ms | 35,923 ms, 77,680 ms | 12,216 ms, 23,712 ms | 13,778 ms, 25,348 ms | 11,595 ms, 23,081 ms |
| **Up to the 90%** of the copies (and of the scan) | 253 s (49 s) | 262 s (67 s) | 264 s (56 s) | 198 s (25 s) | 197 s (25 s) | 188 s (30 s) |
| Computing | 38.2% (82%) | 38.3% (79%) | 37.2% (81%) | 13.2% (77%) | 11.5% (78%) | 17.3% (76%) |
| Sending or receiving | 59.5% (16%) | 57.9% (17%) | 56.4% (12%) | 85.4% (18%) | 86.5% (14%) | 80.2% (18%) |
| On disk | 0.0% (0%) | 0.3% (0%) | 0.5% (0%) | 0.0% (0%) | 0.0% (0%) | 0.4% (0%) |
| Waiting for a sender whose cores are full | 0.2% (1%) | 0.1% (0%) | 0.2% (1%) | 0.1% (0%) | 0.1% (0%) | 0.0% (0%) |
| Waiting for a sender whose link is full | 0.7% (0%) | 0.7% (1%) | 0.7% (0%) | 0.3% (0%) | 0.4% (0%) | 0.5% (0%) |
| Waiting for a sender that has a fault | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) |
| Waiting for a sender with time to spare | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) |
| Waiting for others' scans, with too little to pull | 0.1% (1%) | 1.0% (4%) | 1.1% (5%) | 0.5% (4%) | 1.0% (8%) | 0.8% (5%) |
| Waiting with too little to pull, after the scan | 0.0% (0%) | 0.0% (0%) | 0.0% (0%) | 0.1% (0%) | 0.1% (0%) | 0.2% (0%) |
| Waiting for others to finish | 1.3% (0%) | 1.7% (0%) | 4.0% (0%) | 0.4% (0%) | 0.5% (0%) | 0.6% (0%) |
| Use of the inbound links | 83.3% (48%) | 81.7% (59%) | 77.4% (44%) | 90.3% (51%) | 90.0% (48%) | 88.0% (50%) |
| Use of the cores: the engine | 33.0% (50%) | 32.5% (47%) | 32.3% (48%) | 26.6% (62%) | 25.5% (62%) | 31.6% (60%) |
| Use of the cores: all else | 31.0% (28%) | 30.8% (28%) | 30.3% (27%) | 23.3% (16%) | 22.7% (16%) | 24.4% (18%) |
| Use of the cores: stolen | 13.4% (14%) | 13.4% (15%) | 12.3% (15%) | 7.5% (7%) | 8.6% (8%) | 10.7% (9%) |
| Use of the disks | 1.2% (1%) | 1.8% (1%) | 2.1% (1%) | 1.1% (1%) | 1.3% (1%) | 2.1% (2%) |

- **The census saves no bytes worth having on 400.** The limit of the links is 207 s with it and without it. On 20 it saves 3 to 4 s.
- **The loss on 400 is in the last copies.** In C half of the workers had their last copy at 248 s, a little sooner than in A. The last had it at 278 s, which is 28 s after the last task, where A took 7 s.
  Most of the last tenth were waiting for others. We did not find the cause. On 20, C's tail is shorter than A's.
- **The read-back now reads a result many times.** On 400 the devices read 10 to 12 times the input, where A read 3.5 times. Copies are read again when their readings have grown old. In one run of B the commit came 5.4 s after the last copy.
- **The scan ends later**, and the links are still half idle during it.
- C's first run on 400 lost its leader at 162 s, with no fault planned, and sent 34 GB again. We did not find out why.
- Question 6 is answered in [the entry on thousands of workers](four-thousand-workers.md#640-tb-on-2000-workers).

Two runs of C lack a clean check. All the others were exact, and on two machines.

- **The first on 400 was called wrong**: its rows were exact, but one segment of 12,271 was found on one machine only. The logs show that two workers read it back within three seconds before the commit.
  Rebalancing moved one copy 15 s later, and neither the old holder nor the new one reported it. Each worker lists its files by itself, about 5 s after the commit, so a late listing by the old holder would explain that. The moment is not logged, so this is not proved.
- The second on 20 committed, but two copies of the script ran on its machines by mistake, and the check broke.

## A fourth time, for the release

One machine cannot show these, since 400 workers on it share its cores and its disk:

7. Readings no longer lapse as they did. What is now the time on 400 over that on 20, what is sent again, and how many times its input does a disk read?
8. Does [the new check](the-last-check-and-the-moves.md) find every segment on two machines? If a leader is lost again, what do the coordinators' logs say?

The bar is about 400 workers, and the slow last copies did not show on 20, so no smaller pair of clusters answers the first.

The first run on 400 lost its leader, whose one core was full. That left one more question for the same machines:

9. How much of the loss on 400 is the leader's, if the coordinators have four cores each?

**The bar is still missed.** These are single runs of 4709b8db. Both on 400 had the same workers, and the one with four cores ran second. All were exact, and on two machines.

| | 20 | 400 | 400, coordinators of four cores |
|---|--:|--:|--:|
| Seconds, and over 20's | 190.2 | 295.3, 1.55 | 257.7, 1.35 |
| The limit of the links | 175.0 s | 217.2 s | 211.1 s |
| Sent again, over the input | 1.7% | 1.9% | 0.55% |
| The devices' reads, over the input | 4.10 | 4.08 | 5.38 |
| Moves; sound links ever called slow | 8; 1 | 509; 30 | 270; 12 |
| Scan ended: 50%, last | 20.3, 26.9 s | 72.1, 139.7 s | 34.3, 61.6 s |
| From the last task to the last copy | 12.7 s | 2.7 s | 11.1 s |
| From the last copy to the commit | 0.2 s | 5.0 s | 0.7 s |
| The leader's CPU seconds | 17.5 | 47.7, the larger of two | 86.3 |

- **The last copies and the repeated readings are much better:** 11 s against 28, and 4 to 5 times the input against 10 to 12.
- **The lost leader is explained, for this run.** From the join's start its one core was full: a sixth went to the coordinator, half to the kernel and the tunnels, and a third was stolen. Its thread fell so far behind that a probe waited 30 s,
  and at 74 s it gave up the lead as stuck. Its successor's core was as full. The earlier run that lost its leader has no logs, and may have been the same.
- **With four cores no leader was lost,** and the scan took half as long. In the first minute that machine used 1.16 cores, of which the coordinator had 0.39. The 20 were not run again with such coordinators. Their leader used a tenth of a core.
- **What is left** of the 67 s over 20's: 36 are more bytes on the links, and most of the rest is the scan, during which the workers' cores are the limit.
