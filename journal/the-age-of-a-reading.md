# The age of a reading, and B409 to B411

## The problem

[Reading beside the job](reading-back-beside-the-job.md) had let a reading be two or three passes old, where it had been about one. The age was also judged only when a holder was asked to confirm, and not at the commit. No oracle looked at it.

## The rule

A pass is the sum of the times that a holder's present readings took. A holder that reads without a pause is therefore always exactly one pass behind, whatever its disk does, and the rule only bounds its pauses: 1.25 passes and 2 s at the commit.
A pause stays in a reading's age until the whole pass has been read again. So a holder no longer pauses when it is ahead of the forecast. It begins 1.2 passes before the expected end, and reads round and round until the commit.

Some allowance for slow answers is needed, or two holders that answer in turn are never fresh together. After two rounds, the slowest answer's time is added. Confirmations have had such a rule since before reading came early.

The simulator's oracle takes each reading's time from the disk, and the pass from the questions and answers on the wire. It always allows the slowest answer, since rounds do not show from outside. Doubling the passes fails 20 of the first 100 seeds.

## What it cost, and what went wrong

All real runs below are single, at the `reduced` size, with development builds and a load of 100 to 400 on 32 cores. Pairs ran side by side, so that both met the same load. Results were not compared with DuckDB's.

| Seconds, and those after the last copy | `scaled-disks` | `late-loss` | `disks-turn-slow` | `all-at-once` |
|---|--:|--:|--:|--:|
| Before, and the rule alone | 59.3, 0.6 and 65.6, 0.5 | 72.9, 0.7 and 98.6, 16.4 | | |
| Before, and with the two cures | 47.8, 0.4 and 48.6, 1.3 | 51.8, 0.5 and 59.3, 0.5 | 46.2, 0.4 and 47.1, 0.4 | 72.7, 0.7 and 71.4, 0.5 |

**The rule alone was a regression,** which 400 machines showed too: 5.4 s after the last copy. It had two causes.

- Two reads of a MiB at a time took four fifths of a disk, where the join needs three. The join slowed, its end moved, and the holders read again. The old pauses had hidden that.
  A check now waits after each read while the disk has other work, for at most as long as the read took. A pass beside a join is so up to twice as long, and a reading may be older by as much.
- A holder read ahead at most three times over. With a forecast that promised the end for too long, it stopped just before the end, and all of its readings lapsed (B410). The limit is now eight.

What remains is the price of the promise: while a forecast is too hopeful, the disks' spare time goes to readings that will lapse.

**A refresh** first read from its start, on the links' forecast, which says little of stages that only scan. That made two passes and 23.5 s, for 17.0. With the scan's own pace as a second forecast it took 18.1 s, and 1.08 and 1.32 times that with a slow link and a slow disk.

## What the traces showed beside

- **Sound disks were judged at 0.03,** and lost their tasks. A disk's work was counted in operations, and one that reads a few large files does few. It is now slow only if it also moves few bytes.
- **An earlier job's rates** made every disk that was measured anew seem slow, and hundreds of files were copied for nothing. Each job now measures for itself, and a verdict takes 0.4 s of reading.
- **B409** (seed 60000075). A stage failed as stuck while its question waited behind a long reading of kept files. That wait is now progress.
- **B411** (seed 60100571). A slow disk that had held up a stage read nothing ahead, even when it only waited for another slow one. Each lapsed while the other read, for ever.

Of 1,500 new seeds from 60,100,000, none broke a promise of safety. Three beside B411's failed, and it is not known whether they did before.
In 60100871 one slow disk reads each file once for 180 s and none is copied, which the oracle calls a hang. In 60100147 copies are begun and abandoned over and over after a loss. In 60100585 a stage fails as stuck while repairs advance. Only their ends were read.

## The older tests

Of the three unit tests that `verification.rs` had, two checks had no successor: a copy that is lost after its reading, and the size of a batch. Both have one again.
One scripted case had a holder read each file once although it ended at two thirds of the other's pass. That is more than the rule allows, so it now checks the age, and that the commit is not delayed.

On the real binary, a copy was made to read wrongly 5 to 8 s before the end of a load that waited for a slow disk. None of four was committed.

## On a quiet machine: the night with all faults got worse

Commit 5b76e657 at the standard size, three runs on 32 cores, every result checked. The last column is b10bd554 on another such machine.

| Night | Seconds | Over calm, median / worst | Bar | Before |
|---|--:|--:|--:|--:|
| `scaled-disks`, with 0.8% after the last copy | 33.2 | | 4% | 0.4% |
| `disks-turn-slow` | 35.4 | 1.07 / 1.09 | 1.2 | 1.09 |
| `late-loss` | 37.1 | 1.12 / 1.12 | 1.25 | 1.09 |
| `all-at-once` | 56.8 | **1.71 / 1.78** | 1.35 | 1.27 |

All three runs of the last passed the cap of 1.5. The cause is not known. Under 1% of each came after its last copy, so it is not the last reading. The changes since include this entry's, and [packed copies](packed-copies.md).
These runs shared one set of data, which the earlier ones did not. That also made them [one draw of the faults](all-faults-at-once.md), and a hard one.
