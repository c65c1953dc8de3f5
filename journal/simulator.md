# The simulator, the model check and the projection

    cargo run --release -p lazyjoin-simulator -- seeds 100000     # counts each fault that landed
    cargo run --release -p lazyjoin-simulator -- replay SEED      # prints the whole run
    cargo run --release -p lazyjoin-simulator -- check --faults 1 --changes 1
    cargo run --release -p lazyjoin-simulator -- scale slow-both --workers 400

All real times here come from a busy machine (load 40 to 100 on 32 cores).

## The problem

The leader, ledger, catalog and placement had no tests. Real processes meet a few faults a minute.
We wanted thousands a second, and a way to replay each.

## Choices

- **The real pull machine.** The plan was to model it. It is pure, so the simulated workers run it.
  That found bug 18.
- **Fixed steps of 25 ms**, with random delays on messages. We did not try an event queue.
  A seed costs 8 to 17 ms of processor time and covers 38 simulated seconds.
- **Faults are aimed.** Some wait for the first accepted segment, the confirmations or the commit.
- **The oracle does not ask the ledger.** Each result file records which pieces of which input files went
  into it. At a commit, every cell is counted.
- **Some faults never heal.** A cut data port or a full disk may last, and the job must get round it.
  Those found the most.

## Bugs

No seed ever committed a wrong result or deleted needed data. The first 10,000 seeds had 71 failures,
all of liveness. Seeds 0 to 99,999 now pass, in 162 s on 11 threads: 1,061 simulated hours, with each of 30
kinds of fault landing in a join some 6,000 to 8,000 times. Seeds refer to the code of the time; a later change to placement changes what they do.

| # | Seed | What happened | Cure |
|---|---|---|---|
| 1 | 148 | A sweep that met an I/O error was never repeated, so orphans stayed. | Ask again. |
| 2 | 2407 | A failover after a load named its files hung it for ever. | The client names them until the job ends. |
| 3 | 810 | With no fault, a copy was taken from a slow target and given back to it, twice a second. | Move only if there is a faster target. |
| 4 | 552 | The same with claims, when every worker counted as slow. | The same. |
| 5 | 336 | A worker with a cut data port kept getting claims that nobody could copy. | A worker that peers wait for in vain is *mute*, and gets no work. |
| 6 | 1103 | A failure named no machine. | Name the workers. |
| 7 | 14636 | A worker with a full disk got its failed claim straight back. | No offer after a failure. |
| 8 | 8873 | A slow copy was raced again and again over the same slow link. | Race once. |
| 9 | 10416, 15427 | Patience was wrong both ways. See below. | |
| 10 | 35941 | A segment whose only holder was mute was never retired. (Made by 5.) | It counts as a failed copy. |
| 11 | 45580 | A copy went back and forth between a slow target and a full disk. | Remember the full disk. |
| 12 | 92900 | A repaired copy of a loaded file stayed barred. | Bar only the user's own files. |
| 13 | 63823 | A worker that missed a redo brought back the bad runs, so one fault failed the job. | Discard them. |
| 14 | 71208 | A partition larger than a receiver's scratch failed for ever. | Cut it to fit. Plan finely if no worker is known yet. |
| 15 | 92948, 107907 | Copies that landed after being abandoned were never found or deleted. | Sweep that worker. |
| 16 | 2238 | A sweep of one job counted as a full inventory, and hid an emptied disk. | Tell the two apart. |
| 17 | 285552 | A load was published on the word of a holder that had since restarted empty. | Check incarnations. |
| 18 | 288735 | A pull that outgrew its estimate showed no progress, and the job gave up. | The fraction keeps rising. |
| 19 | 116624 | Segments on a mute holder took every turn at repair. | Skip them. |
| 20 | 119168 | A join queued behind another's copies was taken to be stuck. | It waits while another join gains. |

### Patience took five tries

1. The highest fraction so far. Retries set new records by chance, and put off the failure.
2. The lowest fraction in each fifth of the patience. The fraction rests on size estimates, so healthy
   jobs with hot keys failed: 10 unjustified failures in 50,000 seeds.
3. Steps done by open claims. Spares piled up and looked like progress: 67 late failures in 50,000.
4. Each cell counted once, and a record must stand for a spell. Jobs that were cut anew then failed.
5. As 4, but a recut or a further window starts the count afresh. This is what runs.

### Where the oracle was wrong

- It wanted every copy on a disk to be in the catalog. A spare copy of a named segment does no harm.
- It timed patience from the last ledger entry, and gave every run 1,500 s. One transfer over a slow link
  can take longer. It now times both from the last thing sent, joined, copied or covered for the first time.
- One scan can outlast a patience of 8 to 20 s. Such a failure is now fair if nothing new moved meanwhile.
- The model once kept the blocks of an abandoned pull. The ledger's sums caught that.

The first three were wrong calls: they hid defects. [They have been undone](patience.md), the second [only in part](chaos.md#the-third-audit).

### Known and open

- A hot partition whose big side is one split is still cut along the other side. One sender then sends the
  same rows ten times (seeds 269948 and 288735). It is right, but slow.
- The simulated quorum never forgets, and never hands over the lead. The quorum has its own tests for that.

## The model check

Two partitions, six overlapping claims, three workers on two machines.

| Faults | Ledger changes | States | Transitions | Time |
|---|---|---|---|---|
| 0 | 0 | 386 | 31,043 | |
| 1 | 0 | 12,871 | 1,183,279 | 0.3 s |
| 1 | 1 | 956,361 | 164,471,490 | 72 s on 6 threads |

It found nothing. The first version made each confirmation a move, and did not finish one fault and one
change in 100 s on 12 threads. Now each state keeps every confirmation that could have been given, and the
commit tries all mixes of them. Larger bounds have not been run.

## Planted bugs

| Bug | Model check | Of 600 seeds |
|---|---|---|
| Accept an overlap | caught | 2 |
| Believe a confirmation from before the last segment | caught | 0 |
| Skip the sums | caught | 12 |
| Count two workers on one machine as two copies | caught | 141 |
| Reply before the log has the outcome | outside it | 582 |
| Bury a table that a join is reading | outside it | 51 |

The fourth was at first missed by the seeds, because the oracle called the broken function. It now counts
machines itself.

Those were planted by hand. `planted/run` now does it from patches, and adds a seventh: a worker that reports a segment
before syncing it. The chaos run catches that one, with 18 violations in a run of power losses. All seven were caught.

## A load whose upload is lost

`fb3fb4a` lets a load end with a new error, that both copies of an uploaded file were lost. The oracle accepts it only if it
finds a file of that load with no sound copy on any disk. Before, that case ended as stuck, with a message that was untrue.

## A later failure

With home partitions and windows cut by splits in place, seed 49659 hung. Two workers were cut from each other for good,
so nothing could get a second copy. Scratch was short, and each further window that was scanned counted as progress. Only
two windows in a row now count without a segment being accepted. Seeds 0 to 99,999 pass again.

## Segments that are accepted at once

Every seed kept two copies, so none accepted a segment as soon as it was written, as a join into S3 does. Seeds from 600,000,000
keep one copy, which takes the same path. Of the first 3,000, seed 600002346 [aborted the leader](binding.md#a-step-that-is-queued-has-not-happened).
Uploads and the Delta log are still not simulated.

Of the first 20,000, only seed 600000605 failed after that was mended. It has two workers, and one's data port is cut for good. The other has scanned
every split and could finish alone. But a worker that can reach none of the first sources besides itself never says that it is hungry, so the join
failed as stuck. With two copies it could not have finished in any case. The seed passes since links are judged differently, but the cause is open.
Seed 600001751 now fails, and looks the same: of two workers, one has a failing disk, and the sound one stops saying that it is hungry.
Seed 600012336 showed a cause. The only worker left had a claim of a doomed job, whose sender was gone. With no healthy sender it asked
for a claim only while it had none at all, so a second job, which it could have done alone, got none. It now asks for any job of which it has none.

## Full size

The first projection assumed its costs, and was held against no real run. [Stand-ins](stand-ins.md) have replaced it.
