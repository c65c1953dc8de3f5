# The night with all faults at once, and B482 to B485

## The problem

`all-at-once` [took 1.71 of the calm night](the-age-of-a-reading.md#on-a-quiet-machine-the-night-with-all-faults-got-worse), where it had taken 1.27. The reading's age and packed copies were suspected.

**The two figures were of different nights.** `--data` fixes the seed at 1 unless another is given, and the seed draws the victims and their moments. So the three slow runs were one draw if they named no seed, and the earlier three were others. Seed 1 has since taken 1.65 again.
c19fc0fc had already taken 1.80 on one draw of three. All but B485 below are older than both suspects. No bisection was run, so a smaller regression beside them is not ruled out.

In seed 1 the link slows at once, and at half time a worker is lost that shares three input files with it. Those are 1.3% of the input, and every task needs their rows from a link that has 0.5% of the cluster's rate.
By arithmetic that alone makes about 1.4 of calm. Any two of 20 workers share two files on average, so most draws strand something behind the slow link or on the slow disk.

## How it was traced

Real clusters showed where to look, but our machine's load of 100 to 370 made their times useless. The projection was therefore run at the standard size, with 48 draws of the victims and their moments, in about two seconds each.
It first gave a mean of 1.46, with many sound links called slow. That was the model's fault: scans and the reading back could each reserve half of a disk, and leave transfers nothing. A real check gives way, so it now gets half of what scans leave.
That alone gave 1.30, which is the baseline below and no gain of the engine.

## The causes

- **B482. A slow disk scanned the files that only it had.** That moves three bytes through it for each of the file's, and no task can end before the last scan. It now sends the file, which moves one, to a worker that scans it (`senders/slow_disks.rs`).
  It does so too for a file whose other holder has a crawling link. Both ends get no new tasks meanwhile. The join can do without the replica, so after two tries, or when it stands still, the disk scans after all.
- **B483. It seemed to recover.** A disk is held against what the median one does, and the others were idle because they waited for it. In 12 s its speed drifted from 0.1 to 1, and it was given more. The typical rate now holds while a slow one is the only one busy.
- **B484. A line at a slow sender was taken for a cut.** A receiver that got nothing for 4 s counted as cut off, so its tasks were raced, and their rivals pulled the same rows over the same link. In one real run 12 of 19 workers were cut off within a second.
  The forecast left those out and rose to 478 s. A lost worker is waited for an eighth of that, so the copies that replaced its own were dropped and begun again, one of them seven times.
  A wait of up to 15 s is now a line if the sender is slow, is sending, and has over six callers. A worker that has counted as lost stays so until it is heard, and a copy from a slow holder is not begun again for being overdue.
- **B485. The forecast knew only the sum of all links.** So the read-back began early, and its readings lapsed. The time that users saw had its own sum for slow workers, which took a slow disk's speed for its rate of sending.
  Both now go by the worker that will end last: a slow one with the rows that only it has, or a sound one with its unsent segments.

Two smaller changes: a slow disk gets three times the splits of an equally slow link, and it reads a copy back itself if the other holder's link is slower still.

## What each gained

These are projections of the 48 draws, over the calm night. A pass is one reading of both copies of the result. The error of the time left is the worst of any draw, as a multiple of the true time.

| | Mean | Ninth decile | Worst | Over 1.5 | Passes | Error |
|---|--:|--:|--:|--:|--:|--:|
| Before, but with the new time left | 1.296 | 1.49 | 1.89 | 4 | 1.80 | 117 |
| All but the replicas and the last small change | 1.290 | 1.54 | 1.92 | 5 | 1.67 | 41 |
| With replicas, but without B483 | 1.290 | 1.41 | 2.00 | 4 | 1.64 | 327 |
| With B483 | 1.274 | 1.38 | 1.87 | 2 | 1.63 | 0.74 |
| That, with the read-back on the old forecast | 1.273 | 1.38 | 1.84 | 2 | 1.70 | 0.83 |
| That, with equal splits for disk and link | 1.278 | 1.38 | 1.91 | 2 | 1.63 | 0.73 |
| With B483, and the disk reads for itself | 1.273 | 1.38 | 1.87 | 2 | 1.63 | 0.74 |
| And a replica's target gets no tasks | 1.253 | 1.32 | 1.86 | 1 | 1.57 | 0.74 |
| And neither does its source, which sends three at once. **Kept** | 1.249 | 1.32 | 1.87 | 1 | 1.56 | 0.78 |

The model has no time-outs, so it does not show B484. Before the time left was changed, its median error was 2.2, on the model as it first was.
**The worst draw is not cured.** Its slow link is full from the loss to the end, with rows that nobody else has. Only a third copy of the input, made before the loss, would help, and that would cost every night with a slow link about 8% more bytes.

Seed 812009913 of [A8](bug-a8-joins-that-crawl.md), whose joins never ended beside a slow disk, now ends in all 100 timings that its test tried. Ten of them must now pass.

## The real night still misses its bar

These are single runs at the standard size on a quiet machine, whose results were not checked. They had B482, B483 and B485, and only the first part of B484. The calm night took 33.2 to 33.5 s.

| Seed | Before | After | What no sound worker had |
|--:|--:|--:|---|
| 1 | 1.65 | **1.57** | About 66 MB behind the slow link, from half time. |
| 2 | | **2.00** | About 166 MB behind the slow link and on the slow disk. |
| 3 | | 1.32 | |
| 8 | | **2.26** | About 90 MB behind the slow link, from the start. To send their rows takes it 55 to 65 s, so about 1.9 is the floor. |

The sizes are those of the same seeds at the reduced size, scaled up. Seeds 2 and 8 were picked because they had been slow here, so these four give no median. But the projection is clearly too hopeful, with one draw of 48 past 1.5.
In seed 2 the slow disk sent 0.3 to 2.7 MB/s of its 8. At the reduced size, a scan of a few MB took it 12 to 23 s beside its own tasks, and a file whose scan has been ordered gets no replica. That is the next thing to mend.

With one copy of the input and a slow disk from the start, the reduced size took 117 s where it had taken 179, side by side at a load of about 100, and both results were right. Its calm night is about 38 s.
The disk there still seemed to recover for half a minute, while it was sending files, and its line was then taken for a cut.

## What failed

| Change | Result |
|---|---|
| A replica is one flow among its target's dozen | It took 15 s, and three draws lost 0.1 each. |
| Late work is judged against the slowest source's end | No change in any of the figures. |
| A crawling worker with stranded rows gets no tasks | 1.279 for 1.274, and one draw went from 1.32 to 1.57. |
| The slow disk's scans are cancelled for the replica | 1.256 for 1.252. |
| Any wait at a slow sender that is sending counts as a line | `joins_with_short_scratch_do_not_crawl_behind_a_cut` took 2.2 times as long as with no cut. Hence the six callers. |

## The last copies on 400 machines

[Those](where-the-time-goes.md#a-third-time-with-the-census) came 28 s after the last task, and the disks read five passes too many. The forecast had promised the end for all of that time, so every holder read round and round.
Those machines have one core and fast disks, where a check is all computing. Its two threads ran at the priority of transfers, and ten steps above joins. In that run the last join ended 10 s after its shuffle, where it had been 0.3 s.
Checks now have the priority of joins, and B485 starts them later. This cause is inferred from that table and the code, since the model gives a check no cost in processors.
