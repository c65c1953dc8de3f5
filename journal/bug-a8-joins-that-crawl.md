# A8. Joins that crawl

The guarantees had gained three exceptions, each after a failing run. All three are gone from there. Two could not be reproduced, and the third is a known issue.

## With short scratch behind a cut

Cluster 1004 of chaos seed 205 had shown it. It was run once more on a heavily loaded machine, and its 32 joins broke no promise. A seed does not fix the timing, so that shows little.
The simulator's script `timed/short-scratch-behind-a-cut.txt` has the same shape: three joins, short scratch, and one worker that is cut from two others, of which one is slow.
They take 21 to 26 s under `lazy` and `weighted`, against 17 to 20 s without the cuts. So [the earlier mends](chaos.md#slow-rounds-with-short-scratch) seem to hold.
`joins_with_short_scratch_do_not_crawl_behind_a_cut` keeps each placement within twice its time without the cuts.

## In a crowd while leaders change

Cluster 20000 of chaos seed 77 was run once more, and its 19 joins broke no promise. It has now passed each time since [its likely cause was fixed](chaos.md#after-one-more-change).
One related fault was found by the simulator and fixed: after a failover, receivers could [keep pulling from a stale source](bug-f1-healthy-joins-failed-as-stuck.md#the-attempt-to-break-it).

## When every worker is retiring

Seed 507002147 found a join that began while all workers were retiring. Its passes were sized for the scratch of those that stay, which was none. A size of zero never doubles, so the join
went on one split of one partition at a time, long after new workers had come. A pass is now sized for one worker at least. The script `join-begins-while-all-workers-retire` fails without that.

## `--placement even` in a crowd, which is still open

These are single runs of `testbed scenario slow-in --placement even --size crowd --seed 1`, with a development build on a loaded machine.

| Workers | Links | Input for each | Result |
|--:|---|---|---|
| 40 | 2 Mbit/s | 2 MB | Exact, in 41 s against 19 s calm |
| 120 | 2 Mbit/s | 2 MB | Exact, in 108 s |
| 200 | 1 Mbit/s | 1 MB | Still advancing at 67%, when it was stopped after 600 s |

None failed as stuck, which one run of 400 workers once did. That size was not run again. The slowness is not fixed: `even` exists to ignore the speed of links, so a link at a tenth
takes up to ten times as long, and in a crowd it also carries the overhead of hundreds of small pulls. To move work off such a link is what the default placement does.
`even_placement_is_not_held_up_by_a_slow_link` is expected to fail. It shows the first of those causes, with six workers, and not the second.

The first cause cannot be removed while `even` is the control of the benchmarks. A worker with a full share and a tenth of the link needs ten times as long for it,
and [the benchmarks](benchmarks-of-release-0-1.md#the-even-split) require `even` to take at least five times as long on such a night. Seed 803000648 is the same with a slow disk.

## The cost

None.

## The attempt to break it

An independent review read the sizing of passes for one worker at least, and found no fault. No attempt was made on the part that is still open.
