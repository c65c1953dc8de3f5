# Spare copies that put off a failure (B486), and a rival's readings (B487)

Two simulator seeds failed once [changes to the scheduler](all-faults-at-once.md) had shifted their timing. Those changes touched neither cause.

## B486: a join without its input failed late

In seed 80000324 a stage lost the only holder of three files, and accepted its last segment before 60 s. Its stall timeout was 120 s, and it failed at 301 s.
While it waited, its holders went on [reading ahead](reading-back-beside-the-job.md). Now and then a disk was judged slow, and its segments got a spare copy.
Each copy was an entry in the ledger, and restarted the stall timer. The guarantees say that no other work puts off such a failure.

| Option | Result |
|---|---|
| Count a stage's entries as its refresh's, in the oracle | Not tried. It would have hidden the fault. |
| Make the copies, and do not count them | Not tried. Both the entries and the bytes on their way would need telling apart, for copies that are of no use yet. |
| Stop reading ahead once the join is proved unable to finish | The stage failed at 262 s. Its open tasks might have had the lost rows, so there was no proof. |
| **Stop while it lacks machines or a holder of some input, too** | It fails at 179 s, one stall timeout after its last segment. |

The script `disks-turn-slow-while-input-is-lost` failed 113 s after its last segment, with a timeout of 60 s. It now takes 60 s.

**The cost:** a join that can finish although some input has no live holder, because its tasks already have those rows, reads the rest of its copies after its last segment.
That is at most one pass, and was not timed.

Spare copies still count as progress in a join that is stuck for another reason, and in the last step of a load or a refresh. Their number is bounded.

## B487: the oracle timed one job's pass by another's

In seed 50000043 an append committed on a reading that was 6.5 s old. Its holder had read the append's 263 files almost without a pause from 49.3 s to 55.7 s, so that is within [the rule](the-age-of-a-reading.md).
But 262 of them were links, and a rival had just had their sources read in one batch of 0.125 s. The oracle took each file's last reading under either name, and so a pass of about 0.2 s.
It already left out rivals' readings under their own names, for this very reason.

The oracle now keeps a time for each name, and a link takes its source's only when it is made. Ages still come from the disk, and no limit has changed.
Both oracles ran side by side on 150 seeds (100 from 60100000, 50 from 50000000), against a leader that allowed more passes than it may:

| The leader's passes, times | Commits that the old oracle caught | The new |
|---|--:|--:|
| 1 | 1, the false one | 0 |
| 1.5 | 19 | 20 |
| 2 | 56 | 55 |

**Seen and left:** that holder's disk was sound, and read three files to a batch, as a slow disk is asked to. A batch of a MiB is timed mostly by its round trip, 75 ms here, so a wrong verdict can last.
It costs time only, and needs a round trip that is long beside the reading of a MiB.
