# Ninety nights

## The problem

Each incremental night adds a file for every old group and worker, and each commit names all of a table's files. By a review's arithmetic, a refreshed result of 64 TB would pass the 250 MiB of one command
and the 1,048,576 files of an edit near its 40th night, "if nothing slows the growth". Nobody had run more than six nights.

## The projection

A night on 400 workers takes the simulator several minutes, so the long runs have a worker's full share on fewer: `simulate nights 90 --workers 4 --gigabytes 640 --changed-keys-max 8000000`, and half of that on two.
The third night had 121,872 files and 64,930 hidden ones on 400 workers, and 1,213 and 688 on four. So the counts below are multiplied by 100, and the command, from two workers, by 200.

| Night | Files | Hidden | Largest command, MB | Seconds |
|--:|--:|--:|--:|--:|
| 0 | 73,000 | 10,000 | 8 | |
| 10 | 298,000 | 308,000 | 62 | 315 |
| 20 | 483,000 | 336,000 | 98 | 324 |
| 30 | 617,000 | 365,000 | 126 | 366 |
| 40 | 656,000 | 389,000 | 138 | 366 |
| 60 | 704,000 | 368,000 | 152 | 369 |
| The highest | 704,000 | 611,000 | 166 | |

The runs were stopped at night 64 on four workers and at night 75 on two, so **90 nights were not reached**. By night 60 every day of the first refresh has expired. Every night was incremental.

**The arithmetic was wrong.** Days expire with their files, the index is renewed every twelve nights, and compaction begins near night 30. A table of 60 days meets neither limit.
The factor leaves out that workers' numbers take two bytes at full size. The leader's time with so many files was not projected: its longest call took 4 s at night 2, on a busy machine.

## The rule

A table that keeps more days, or a larger cluster, has no such luck, since only wasted bytes had a group joined again. Now the surplus files do too, beyond 800,000 in the table.
A group's surplus is what it has beside the longest files that add up to its largest batch. So nothing new is stored, and a fresh result has none, however many files it has.

| Limit | On four workers, with a hundredth of it |
|---|---|
| 200,000 | The files stay under 345,000. But nights 12 to 23 take 417 to 738 s, in place of about 325. |
| **800,000** | A table of 60 days never reaches it. |

With that limit a result of 64 TB stays under an edit's 1,048,576 files. `the_files_of_a_result_stay_bounded_however_many_nights_add_to_it` runs the choice alone for a year.

Both limits remain for a table whose fresh form is near them. The 845,253 files of 640 TB leave too little room. To log only what a commit changes would remove the first, and was not built.
