# All faults at once at full size, and slow disks under a load

## Why the projection did not end

With a lost worker or a slow disk, some copy is always wanted, and the scheduler then went through the whole ledger at every review. That was about a third of the simulator's time, and would have been the real leader's.
It now looks only at the segments that lack a copy or have changed. What is left is mostly the balancing of splits.

## What the night costs

5% of the links and 5% of the disks drop to a tenth, and one worker is lost, all at half time. Each figure is one seed of `simulate scale all-at-once`.

| Size | Calm, s | With the faults, s |
|---|--:|--:|
| **64 TB on 400 workers** | 2,558 | **2,918** |
| 4 TB on 100 workers | | 792 |
| 6.4 TB on 40, before the census of popular keys | 2,490 | 3,042 |

The calm 64 TB night is from a build half an hour older. That build had not ended the faulty night after 18 minutes of CPU, and was in its commit, so B411 is the likely cause.
The leader took 401 s of CPU in a development build, and 2 s for its longest call. The time left that it showed was up to 25 times off, and it gave 1,216 different warnings.

The slow links are full from the fault to the end. They serve the files whose other holder is slow or lost too, and send the segments whose other copy is on a slow or lost disk. About a twentieth of the full night, and a tenth of the smallest, is a tail in which only they and the slow disks work.

## What failed

These are 4 TB on 100 workers, which took 830 s with none of them. None was kept ([patch](runs/slow-sources.patch.xz)).

| Change | Seconds |
|---|--:|
| A crawling worker that still serves rows gets no tasks | 852 |
| That, and a slow holder's rows count when it is decided whether to join its segments again | 832 |
| Both, and a slow disk reads a file itself if the other holder's link is slower | 971 |

I expected most of the third, since the disk is six times as fast as the link. It moved 13% more bytes, and the slow disks still had minutes of reading at the end. Why was not found.
The next thing to try is to give the slow disk all the splits that it shares with a slow link. Both count as crawling, so they now get about half each.

## A load

A load gave every worker equal bytes, so it waited for the slowest disk. An upload that has taken a second and four times the median now goes to another worker, and the slow one is passed over for twenty times as long.
With 122 MB on six disks of 12.8 MB/s, one at a tenth, a load took 9.1 and 10.2 s in place of 36.0 and 37.5. Calm, both took 7 s. The table is then uneven until rebalancing has moved files.

## An attach still waits

Its first reading of a file is on every holder. To go on without a slow one, as `--min-copies 2` does without a dead one, would leave out any file that only that worker has, which an attach now finds.
The safe way is to have the slow worker list its names and sizes, and go on once others have described them all. The search for inputs would credit it later. That also gives up the check that the two copies agree, so it was not built.
