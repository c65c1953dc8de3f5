# A night at full size

## The problem

A night of 64 TB in five minutes had been only arithmetic. No leader had planned its stages or committed its files.

## The projection

`simulate nights` runs the real leader on a virtual clock. It attaches both tables and refreshes their inner join, night after night, with [the month's](the-month.md) shares of changed keys.
Its workers are simpler than those of `simulate scale`, since they have several stages open at once. Each has threads, one disk and an inbound link.

| It takes for granted | So it cannot show |
|---|---|
| Senders share the pulls evenly, and a round trip takes no time. | A slow link, or a crowd at one sender. |
| The leader's own time does not delay anything. | That it is too slow. Its CPU time is printed instead. |
| No key is popular, nothing fails, and nothing stays in the page cache. | |

The costs of a row are those of [the scans](refresh-rows.md#what-a-scan-costs). The sizes of maps were fitted to a month of 800 MB, whose maps took 2.3% of the result and whose first night with them sent 68 MB more.
It has not been held against a real night on slow disks.

## What it showed

These rows have a worker's full share, on ten workers: `simulate nights 5 --workers 10 --gigabytes 1600 --changed-keys-max 20000000`. Each cell lists ordinary nights, with the attach.

| Build | Seconds | A disk's seconds | Received GB |
|---|--:|--:|--:|
| Reading from the start, with the model's first guesses at sizes | 347; 499 | 336; 452 | 14; 34 |
| With the changes below, and fitted sizes | 304; 315; 311; 311 | 291; 301; 294; 297 | 11 to 12 |
| The same with `--trust-reads-within` | 204; 258 | 145; 146 | 11 |

**The disks are the limit, and five minutes are just missed.** Of their 295 s, reading back takes 155 and the old input 75. The night that makes the maps takes 518 s, most of it on the links.
The changes were not projected apart.

- **Sound disks were judged slow.** A disk that eight scans share gives the reading a ninth of what an idle one does. Once half of the workers had ended their scans, the others' kept files were copied, 37 GB a worker on one calm night. A disk that moves as many bytes in all as its peers is now sound.
- **The reading began with the last stage,** and left the disks idle for the first minute. Stages that are not yet planned are now taken to last twice as long as those before them.
- **The leader went through every file at every tick** of the commit, and through every group's every range for each task of a cut join. Ticks now leave 10 µs for each file, and the second search ends at once if no group is tiny.

## On 400 workers

`simulate nights 3` has 64 TB, 8 GiB a worker and disks of 2 GB/s. This is one run, on a busy machine.

| Night | Seconds | Files, and hidden ones | The leader's CPU seconds | Its longest call |
|---|--:|--:|--:|--:|
| The one that makes the maps | 564 | 97,751; 40,843 | 115 | 2.5 s |
| The next | 325 | 121,855; 64,614 | 96 | 2.3 s |
| The third | 331 | 145,535; 88,539 | 117 | 2.9 s |
| The sixth, on a second machine | 335 | 214,190; 162,654 | 112 | 3.1 s |
| The second and the third with `--trust-reads-within` | 218; 218 | | 75; 83 | 3.0 s |

Each night adds 24,000 files of rows, one for each old group and worker, and as many hidden ones. The leader's CPU time stayed level over six nights, but its longest call is far over half a second, and a month's files were not tried.

With 2,000 workers and 640 TB, the first refresh committed 845,253 files, for 461 CPU seconds of the leader and a call of 15 s. No later night had been computed after 14 minutes.

## The switch

`--trust-reads-within` leaves the judgement to each holder, which knows when the scrub or an earlier night read a file, under any of its names. The leader asks one question, in place of the reading and the confirmation.
Keeping those times in the leader's record was the other way. It would have let a retirement or a trim count an old reading too, and a new leader would have known of none.

## The month

This is one run of `testbed month --changed-keys-over-room 28` at the standard size, on 32 cores, with 18198db0. Three projections ran beside it at the lowest priority.
The full join is c19fc0fc's in the same run: 30.2 s, 6,193 MB and 467 CPU seconds. Every night was incremental, and nights 0, 30 and 31 equalled DuckDB's rows.

| Over the full join, with the attach | Time | Link bytes | CPU |
|---|--:|--:|--:|
| Mean of 30 nights | **0.200** | **0.080** | **0.241** |
| The bars | 0.12 | 0.065 | 0.17 |
| Night 2, an ordinary one | 0.175 | 0.064 | 0.211 |
| Night 1, which makes the maps and is the worst | 0.304 | 0.133 | 0.437 |

The result ended at 1.162 times a fresh one, against a bar of 1.2. From night 24 on, compaction adds half to a night's link bytes. Delta was not measured.

## Where a night's CPU goes

This is a profile of three ordinary nights by maps, at 800 MB on four workers of a busy machine. A night took 8.4 CPU seconds and its attach 0.6, where the first refresh took 47.

| Work | Share |
|---|--:|
| zstd's decompression, nearly all of it the big table's pages | 31% |
| The rest of the compute threads, where no function has over 3% | 40% |
| The network's threads and the senders' merging | 12% |
| Reading back, and the attach | 9% |
| The coordinators | 4% |

On 20 workers the same data took 21 to 30 s, in as flat a profile. The result then has 2,000 files, and each costs about 7 ms a night: its scan's order and report, its list and its vector, an entry in the log, two readings and two links.

**The bar of 0.17 needs both of those halved, and neither has been.**

| Step | Would save | Why it was not taken |
|---|--:|---|
| Spare rows and [short pages](rows-from-the-result.md#what-is-left-in-order) | about 20% | Spare rows alone save under a tenth. Short pages make the result 9% larger and the first night dearer, which has [a bar of its own](cost-of-a-full-refresh.md). |
| Striking by positions | 8% | The strike by keys must stay for changed lookups, so there would be two. |
| One patch file for all old groups | up to 10% | A group could no longer be dropped, compared or merged by its files. |

Spare rows need no second file. A task could write them as a Parquet file inside its segment, where no reader looks, and the record would keep a second vector for them.
They would also let the join's scan count as the reading of one copy, which is the only way to take 75 s off a night's disks without the switch.
