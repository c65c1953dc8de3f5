# Patience, sharing short scratch, and remembering cuts

The [second audit](chaos.md#the-earlier-corrections-reviewed) found four checks that had been weakened where the system should have been mended.
All runs here were on a busy machine (load 60 to 170 on 32 cores).

## A scan or a join that outlasts the patience

The leader could not see inside either, so the job failed although enough survived.

Now `rows` counts a *step* wherever it already looked for a cancellation: a batch read, a block decoded, 1,024 rows written. Heartbeats carry the counts.
A fraction was not used, since a join does not know how many rows it will write.

- Each piece of work has a high-water mark. Only steps beyond it count, and only once the attempt has been beyond it for a fifth of the patience.
  A doomed attempt passes the mark now and then by chance.
- A scan's mark is for one holder, since steps compare only on one worker. A join's mark is for its cells, whatever the claim.
- The marks start afresh when the ledger gains. A long join that is lost, with nothing else left to do, can still fail the job if getting back to its mark takes longer than the patience.

Seeds from 1,000,000,000 on are *sluggish*: processors run at 2 to 20% of a link, most patiences are 8 to 20 s, and threads may hang. The other seeds are drawn as before.

| Try | Sluggish seeds that failed |
|---|---|
| Steps and marks alone | 47 of 1,500 |
| Work with no step for 15 s is moved | 7 of 1,500 |
| The oracle tells scans of different windows apart | 1 of 5,000 |
| A join that advances is not raced until some join has ended | 0 of 3,000 |

30 of the first 47 were failures although enough survived. A hung join was moved only after four times the longest join, which can be longer than the patience.
The second row also lets the oracle's marks start afresh when the ledger gains, as the leader's do.

`cli/tests/binary/patience.rs` throttles the compute threads of real workers. Both of its slow joins failed with the old binary, and pass now.

Seed 219483 passes. But it also passed just before this change: placement had changed what it does. It proves nothing either way.

## Patience is for one job

A join with all of its input used to wait for as long as any other join gained. Now workers say which jobs wait there for a thread, a pull or a turn to copy,
behind another job. Only such a wait, or scratch that is full, lets a job borrow the others' progress. The oracle times each job by itself.
Sharing each resource fairly among jobs would need no such report. It was not tried, since it changes the order of pulls in every join.

## A bound on the whole run

There are two. The old one is back: no job runs after 1,500 s. Sluggish seeds get the second bound on top of that.
The second runs from the last fault. It allows each job its patience and 30 s, and three times what the slowest link and one thread need for all the input and the result.
It is not applied while a join depends on a worker whose fault never heals. The median seed was allowed about 500 s, mostly patience, so it is a loose bound.

Of the first 25,000 seeds, six ran past 1,500 s. They were real defects.

| Seed | Ran for | Cause | Cure |
|---|---|---|---|
| 8363, 19577, 2213, 17225 | 2,310 s to over 5,138 s | A sender's data port was cut for good. Each claim tried it first, and waited 20 s. | After two failures, another source is preferred for a minute. |
| 15542, 15662 | 3,566 s, 1,705 s | Another job's runs narrowed the window. It stayed narrow, for 394 and 351 windows. | It doubles again after four that fit. |
| 2069, 26600 | 1,382 s, 1,302 s | A disk failed half of its calls. Its worker sat out 8 s after each. | A success shortens the next bench. They now take 234 s and 321 s. |

Seed 18815 took 1.01 times the second bound. Its join was redone after a wrong sum, so a redo now counts as a second workload. That seed also shows two wastes that remain.
A hot partition whose big side is one split is sent again for each piece. And a slow worker's home claims are given and taken back on every tick.

The first run of 100,000 seeds with those cures had four failures.

| Seed | Cause | Cure |
|---|---|---|
| 583, 53587, 57003 | Made by the cures. A worker with a full disk scanned in memory, so it was never benched for long, and took every claim. And the job neither ended nor failed, most likely since each widening and narrowing counted as progress. | A scan does not speak for a full disk. A window widens only if the ledger has gained since it last did. |
| 36890 | Both sides of a key were hot. Its partition was cut into thousands of single pairs of splits, each of which repeated its rows. | A grid may cost at most four times the whole partition, unless a claim has proved too large. |

The second run of 100,000 had one failure. In seed 49424 a job that could not succeed outlived its patience. A new mark put off the failure for a fifth of the patience,
and its doomed joins seem to have set one often enough. Now it does so for 2 s, and that seed passes. After this change only seeds 0 to 2,999, the first 300 sluggish ones,
and a run from seed 3,000 were repeated (20000 seeds, 205.7 simulated hours, 0 failed). The model check passes, with 956,361 states.

**One sluggish seed of 1,500 still failed.** Seed 1000001149 exceeded the second bound of 1,023 s. Its scratch needs at least seven windows, and each scan takes 140 s.
The bound has no term for the scans that short scratch forces. But the job also scans once more for one partition that it left behind, and once for a widening that fails.
The bound has since [gained that term](chaos.md#the-third-audit), and the seed passes.

## Windows that crawl

Two sluggish seeds exceeded even the bound that allows for forced scans. Halving rounded down: from 7 partitions to 3 where 6 fitted, and from 5 to 2 where 4 did.
Doubling then went back to the very size that had failed, and lost another scan.

Now `placement/room.rs` remembers the smallest window that overflowed, and bisects towards it until it is within a fifth. A try that fails goes back to the room before it.
Doubling stays, for a shortage that passes, but only where it could save more than one scan. Each try still needs a gain in the ledger, so a doomed job makes none.

| Seed | Before | Bisecting | And four windows between a bisection and a doubling |
|---|---|---|---|
| 1000003362 | at partition 21 of 32 after 12,394 s | ends at 11,863 s | 10,791 s, 10 scans |
| 1000005907 | at partition 26 of 33 after 2,174 s | ends at 1,684 s | 1,546 s, 11 scans |

Bisecting loses where the first half was all that fitted. That made seed 1000002813 crawl, alone of 6,000: it tried 34, 28 and 25 partitions, and only 22 had fitted.
So a try that fails now puts off the next for four windows, and none is made unless it could save half a scan. That seed ends at 3,621 s, against 4,403 s before any of this.
Seed 1000001149 pays for the caution, with 1,467 s in place of 1,205 s. Then 4,000 ordinary seeds, 2,000 with departures and 6,000 sluggish ones passed.

Three of the next 3,000 sluggish seeds failed: 1000006015, 1000007176 and 1000007619. The window moved on once its claims were fetched, and each claim that was then lost cost a whole scan.
In 1000007176 the window went back and forth for a worker with a failing disk, until the join failed. Now it waits for the claims of a worker that has ever failed, or is wedged, to be written.
Healthy workers still join while the next scan runs. All three pass. So did the first 4,000 ordinary seeds, 2,000 with departures and 1,500 sluggish ones.

Seed 1000006271 then exceeded its bound of 5,814 s. Its big table is one split, so the first window, sized for all workers' scratch together, was four times too large.
The first window now allows for the largest split. The seed ends at 5,669 s, which is little to spare. Sluggish seeds 1000000000 to 1000007999 all pass.

The chaos run found one more. Four joins shared 2 MiB of scratch, and one's window fell to 2 of 226 partitions. It stayed near that for 28 windows, though its rivals had ended.
Now, once another join ends, every window is twice the last until one overflows.

Even workers fill up together, so an overflow can still be on its way when another has narrowed the window. It was taken for
an overflow of the new one: in a script, 64 partitions became 32 and at once 16. A failed scan now names its window, and an old one
is ignored. That does not help where one hot partition is narrowed by splits, since the window's partitions then stay the same.

One waste remains. The first guess takes the input to be spread evenly, which costs seed 1000003362 three scans.

## A failed scan that counted twice

In seed 1000003213 a scan of 99 s ended on a full disk. A moment later another split's totals entered the ledger, which wiped every mark. So the same doomed scan was progress again.
Now totals leave the marks of scans that have failed. A segment, a copy or a new window still wipes them all.
The price: a scan that fails for a passing reason must get back to its mark within the patience of the last gain, as a lost join must.

Seed 1000007964 found the other order: the totals came first, and the failure in the same tick. So totals now leave the steps of each running scan,
and a failure makes a mark of them again. Its job fails at 237 s, where the oracle had given up at 282 s.

## Joins that share short scratch

In seed 1000010071 three joins each needed seven windows even alone. Side by side they overflowed each other, their windows fell from five partitions to one or two,
and every window is a whole scan. They ended at 1,506 s, over the bound.

- *An equal share each* would spare the overflows. It was only worked out: two partitions a window make 50 scans of 28 s, which is still about 1,400 s. With *n* joins, sharing multiplies the scans of each by *n*.
- *Leave the later ones in the queue.* That decides once. A doomed join would hold the others for its whole patience, and a new leader must decide before it knows anyone's room. It was not built.
- *Give way between windows.* A join that is short by itself begins no window while an older one that is short too advances. If that one stalls for 5 s, the next may do a window. **The seed ends at 390 s.**

That was 30cfa5a, and the chaos run refused it. Six short joins met a slow link and a cut pair. Scans took a moment there, and each join sat 10 to 20 s on one copy while it kept the turn.
Stalls that had overlapped now ran one after another. The longest join of that cluster took 35 to 103 s in eight runs, two of them over the 90 s allowed, against 40 to 67 s before.
Our wrong guess was that a join which advances is making good use of the scratch.

- *Wait only as long as sharing would cost.* Sharing costs scans. So the older join keeps the turn through its scan and for as long again, and no longer. Where scans are quick, joins hardly wait. The seed still ends at 390 s. This was kept.

The price is that, where scans are most of the work, a ten-minute join that is short waits for a two-hour one. A join that would fit alone never waits.
The oracle called the waiting a hang. It now lets a narrowed join, with no runs and no scan on any healthy worker, borrow the last progress of an older narrowed one, and nothing more.
Its bound on the whole run is unchanged.

## A cut that was forgotten

The audit of 092ab45 found the same kind of round too slow on a new seed, with hardly any waiting for scratch in it. One worker was cut from two others for good.
A join stood still three times, for 15 to 20 s each, and took 122 s. So the turns had only brought out an older fault, in two parts.

- **Copies.** A worker reports a peer for 5 s after a transfer fails, and a copy that is raced never fails at all. So copies were still sent over the cut 105 s after it began.
  The leader now doubts a pair once either reports the other, or they have waited 4 s without a byte, and until a byte passes (`placement/cuts.rs`). A doubted target is the last resort.
  We first meant to forget after a minute, which would have bought one stall a minute. To remember costs almost nothing, since a copy can go anywhere.
- **Pulls.** Each window announces its sources as they are scanned. If the cut holder came first, the pull went to it, and stayed for the whole time-out, though the second holder followed within the same second.
  A pull from a suspect that has brought no byte is now given up when a sound source is listed.

That was df8d781. The long stalls went, and **the round was no quicker**: 106 to over 150 s, in eight runs of eight. We nearly blamed `even` and `weighted`, which put about 70 s of work on the slow link.
Then we listed each join's idle gaps, and they came every 4 s.

- **A peer that was avoided, and not reported.** A trial pull keeps other pulls off its peer for 4 s. If its claim was taken back, the trial was abandoned, and the worker then neither asked the peer nor reported it.
  So the leader gave the cut worker a claim in every window, which sat until the next trial: 43 claims of one join, and none fetched. A peer is now reported for as long as it is avoided.
  The round's longest join then took **48 to 74 s** in six runs, on a faster machine.

That round stayed close to its bound. On eight shared cores, 005f74b passed it in seven runs of nine, and took 53 to 98 s.
Longer turns did not help: waiting for one, four and a thousand times the scan gave 62 to 77, 57 to 83 and 62 to 81 s, in four runs each.

### The stalls that one log did not show

We had read one log, found no stall that repeats, and blamed `even` and `weighted` again. They do set the floor: in the failed run, the slow link took in 32 MB, which is 56 s, and 28 MB of that was theirs.
But the spread came from elsewhere. We traced eight runs, and listed every gap between two accepted segments of *any* join. In three, the whole cluster stood idle for 8 to 15 s, on claims of the cut worker.

Each line is the longest join of each run, on two cores a run. The first line's runs were on busier and on quieter cores, four each.

| Change | Seconds | Over 90 s | Runs with a gap over 6 s |
|---|---|--:|--:|
| none | 55, 56, 60, 61, 65, 75, 79, 84 | 0 of 8 | not traced |
| readers spare a slow link | 43, 47, 53, 56, 60, 60, 64, 64, 67, 69, 71, 74, 75, 76, 86, 96 | 1 of 16 | 3 of 8 |
| and workers name all of a split's failed sources | 38, 39, 42, 48, 55, 60, 64, 70, 71, 75, 81, 82, 86, 104 | 1 of 14 | 4 of 14 |
| and, in place of that, the leader races what waits across a cut | 32, 36, 46, 47, 48, 53, 53, 57, 61, 63, 63, 67, 76, 77 | 0 of 14 | 0 of 14 |

- *Readers spare a slow link.* Exports held three flows open on the slow uplink, which the joins needed for files with no other holder. This [helped the exports](client.md#readers-and-slow-links), and not the joins.
- *Workers name all failed sources.* A split is asked of one holder at a time, so the other's report had lapsed, and the leader took the worker to have a way round. That was true, and only one cause of three.
  A first pull waited 20 s, since its time-out grows with the silence of the other pulls, which all crossed the same cut. And a pull from a peer that had failed before waited 16 s, with another source listed. It was not kept.
- *The leader races them.* It already hears each worker's waits. Once a window is all claimed, a worker that is waiting for a peer from which nothing has come for 4 s counts as cut off. Its claims run on as spares, and idle workers take their cells.
  This needs no time-out and no report, so it covers all three. The spares keep trying the cut, so they also show when it heals. **This was kept**, in 406aba5.

The rule is off from 32 workers up. There the line at a slow sender can be silent for longer than 4 s, and racing would only lengthen it. So in a large cluster a cut can still hold a claim for 20 s.

## A doomed job that fails late

In seed 52530 two workers are cut from each other for good, and scratch is short. On 280e55c the last entry comes at 3.7 s, and the job fails at 489 s, with 120 s of patience.

Each worker has all of the input, so each can still write segments alone. Only the copies fail. The window goes back for claims whose copies have failed, and so moves on slowly.
Partitions that nobody had written were written at 118 s, 265 s, 321 s and 362 s. Each set a record that stood, and the job failed a patience after the last.

This was left as it is. Those segments are synced, and would be accepted the moment the cut healed, so they are lasting progress. Each cell can be written for the first time only once, so the delay is bounded.
On ef50e61 the same seed fails at 174 s, but only since one more entry in the log changed its timing.
Two cures were thought through, and neither was built.

- Fail once a segment has had no copy for a whole patience. But one cut worker among healthy, slow ones looks the same, and that job can finish.
- Fail once every worker has failed to copy to every other. That is sound, but needs so many tries that it would apply only to the smallest clusters.

## Copies that nobody lists

The oracle again demands that a healthy worker is listed for exactly the copies that it has. 5 of 25,000 seeds failed. In the one that was traced, a repair had written
its file and then failed to sync it. Such a worker is now asked for an inventory, and the copy is listed. Nothing new is deleted.

## Flipped bits in the chaos run

Any flip excused every single copy of every table. Now the run keeps each flipped file open, and works out its hash without the flips. Only that copy counts as having been there.
A failed read is excused by a flip only in a draft, or in a stored file that is not known to be another table's.

Small results are now exported before a client races to replace or drop them, as large ones were. The races are the same, and begin one export later.
A short run (`--seed 3 --joins 20 --large-joins 0 --rounds 2 --fault FlipBits:Worker`) had no violation, and exported 26 of its 31 committed joins.
That is no better than the 759 of 870 before, and too few to judge by. A result that a rival join replaces at once is still not read.

## An attach while a worker is down

This rule lost files, and [was replaced](complete-input.md).

It went ahead with a warning, and a file that only that worker had was left out. To refuse always would stop a cluster with one dead worker from attaching at all.
Now, with *n* workers down, some file must be seen *n* + 1 times. And the copies that other files lack must be no more than *n* workers could have,
at twice the files of the fullest one. Otherwise it waits, and fails with their names. `--allow-absent-workers` overrides that.

This is evidence and not proof. One odd file with a single copy, on the dead worker, cannot be seen, so the warning stays. Two workers that mirror each other need the flag when one is down.
The oracle used to accept any file that was left out with a warning. Now it does so only after a fault has wiped some machine's input.

## A worker that delivers no data

As of release 0.2.

- When a whole join has stood still for a quarter of its stall timeout, its work is offered to other workers. A worker for which several peers have by then waited as long in vain is taken to deliver no data.
