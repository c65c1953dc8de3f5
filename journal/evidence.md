# One sum of evidence in place of the rules for links

## The problem

The [model of resources](one-model-of-resources.md) gave every resource one estimator, but left the rules for links as they were: blame, mild blame, a
verdict for a link with no queue, one for a flooded link, an excuse, and three streaks for thin links. Each had its own thresholds and its own counter.
The scheduler had 124 named constants, and its crate had grown.

## The idea

Those rules waited 2 rounds for a link at a tenth, 5 for one at 0.7, and 8 for one with no queue. That is one rule: add up the part of the expected bytes that
did not arrive, count it at a fifth if there is no queue, and lower the rate when the sum reaches 1.3. Statisticians call this a cumulative sum test.
Thin links, uplinks, disks and processors now feed the same sum. A rate comes back in one way too: a round with time to spare raises it a little.

## What was deleted, and what had to stay

A temporary switch turned off each mechanism in turn. The real runs had 20 workers at 16 Mbit/s with 40 MB each, on machines of eight cores, with five seeds. Results were not checked.
Two clusters shared each machine and the order was fixed, so differences under about 1.5 s mean nothing. Figures are medians in seconds.

| Mechanism | With | Without | Kept |
|---|--:|--:|---|
| Resting a crawling inbound link: `one-copy`; `recover` | 32.4; 37.9 | 34.7; 36.7 | yes |
| Moving a copy off a slow target: `wander` | 37.4 | 39.6 | yes |
| Returning splits to an owner that has recovered: `wander`; `pause` | 37.4; 34.9 | 36.7; 35.3 | no |
| Holding back the shuffle until the local hot set is assigned: `calm`, alone on a machine, ten runs | 31.9 | 32.0 | no |
| Stealing scans: `uneven`; `rack` | 42.4; 42.0 | 41.9; 42.0 | yes, see below |
| The reserve for the end: `slow-both` | 36.7 | 36.6 | yes, see below |
| The bound on open tasks: `calm` | 34.2 | 35.6 | yes |

Two stay on the word of the projection alone. With a tenth of the workers at half their processors, it takes 1.13 times calm with stealing and 1.32 without.
Without the reserve it is up to 5% slower. Holding back the shuffle had cost the projected `recover` 8%.

These went without a run of their own: the excuse, the verdict for a flooded link, trials of slow workers, lightening a slow sender, and starting afresh when all links fall together.
A slow sender's weight is now the square of its speed. Thresholds that meant the same became one: a margin for every estimate, and one time after which work is stuck.

## Before and after

The same runs. "After" still returned splits to a recovered owner.

| Scenario | 0.1 | Before | After | Scenario | 0.1 | Before | After |
|---|--:|--:|--:|---|--:|--:|--:|
| `calm` | 33.6 | 33.4 | 34.2 | `uneven` | 42.5 | 42.1 | 42.4 |
| `slow-in` | 35.0 | 34.7 | 35.4 | `rack` | 42.9 | 43.0 | 42.0 |
| `slow-both` | 34.8 | 35.4 | 36.7 | `one-copy` | 33.6 | 33.4 | 32.4 |
| `slow-out` | 36.3 | 35.7 | 35.4 | `crowded` | 35.4 | 34.9 | 35.5 |
| `late` | 34.6 | 35.6 | 33.1 | `crowded-udp` | 35.7 | 35.3 | 35.3 |
| `wander` | 36.6 | 36.8 | 37.4 | `crash` | 34.8 | 35.0 | 36.6 |
| `recover` | 38.6 | 40.3 | 37.9 | `pause` | 34.4 | 34.9 | 34.9 |
| `slow-cpu` | 32.1 | 33.7 | 34.9 | | | | |

`calm` and `slow-both` looked worse, so they ran again with one cluster on each machine and the order rotated. The means were 31.6 s before and 31.9 after for `calm` (ten runs each),
and 33.3 for both on `slow-both` (five and four). `crash` and `slow-cpu` were not repeated.

With 100 workers at 1 Mbit/s, `slow-both` took a median of 58.3 s before and 57.7 after (four runs each), and `calm` 47.9 and 46.5 (two each).
A run of 400 workers on a machine that was busy with builds starved its coordinators and did not finish, which shows nothing either way.

The named constants fell from 124 to 89, and the code from 6,071 lines to 6,008 with its tests. The aim was 70 constants and a clearly smaller crate.
Thirty of the rest size splits, partitions, tasks and passes, and have nothing to do with slowness. Much of the remaining code recovers from faults.

## What the projection found

- **The 12,000 moves of `oversubscribed`.** An uplink excused its rack's links only in rounds in which it was found full. That takes flows inside racks to compare with.
  We infer that they were sometimes too few, since the links of whole racks were rated at a quarter together. An uplink that has ever been full now always excuses them, and full size makes 77 moves.
- **Splits had no grace.** The excuse had hidden that: without it, links that were slow for a second on 100 workers moved 20,000 splits in place of 8,000. Tasks and splits now wait by one rule.
  At full size `flicker` went from 1.13 times calm and 179,000 moves to 1.07 and 12,000.
- **A recovered link that was given nothing stayed slow for good.** It now drifts upward. That made a slow owner look recovered every few minutes, so its splits came back and left
  again, 55,000 times in `slow-both`. That is the second reason why splits no longer return.

[docs/scale.md](../docs/development/scale.md) has the final projections. `slow-both` is 1.11 times calm there, and was 1.07 just after this change and 1.06 before it. The model of the workers
and the scheduler's use of racks both changed in between, and the cause was not looked for.

## Wrong guesses

- *Any shortfall may count.* A unit test showed that receivers 4% below the median were then rated slow in the end. A round now counts only if it is a fifth short.
- *Slow rates need a floor to come back to.* The floor was below the speed at which a worker gets copies, so nothing ever tested it.

## Naming the cause

A short join that was short of processors had been blamed on its links, because the averages began at the idle time before it. Each round now votes, and an idle round for nothing.
Joins of 2.0 and 9.5 s on unlimited links named the processors. With slow disks the summary named them, as did 16 of 21 progress lines, and four lines wrongly named the links.

The page listed a raced task under "Failures", with its worker's name, even when nothing was wrong. It no longer does. A worker whose heartbeats wait in its queue is not shown as lost
while its peers get bytes from it.

## On separate machines

Single runs, each checked. Processors differ by up to twice between these machines, and the host took a tenth of their time or more in the runs that were short of them.

| Run | Seconds | What else |
|---|--:|---|
| Cold size, `calm`; `slow-cpu` from 90 s | 113.4; 112.9 | the slow worker was named |
| 20 machines of one core at 20 Mbit/s, with 200 MB of uniform keys each | 123.8, 123.9 | 1 move and none |
| 200 such machines | 145.4 | 146 moves, and some sound links shown as slow for a while |
| 20 machines of one core at 2 Gbit/s | 43.3 | 4.0% of the bytes were sent again |

200 machines took **1.17** times as long as 20, and the aim was 1.15. Each worker received 11% more bytes: almost none of its rows are its own, and we infer that smaller blocks compress worse.
Inbound links were also 90% full, against about 95%. The last run misses the aim of 3%. We infer that work was moved off the machines with slower processors, since on one machine nothing was sent again.

`slow-disk` at the cold size was not measured. A run with every disk at 8 MiB a second and no page cache was stopped after 70 s, at 4%.

## Seeds

The seeded simulator's workers now report their processors and disks in every seed. Those from 800,000,000 also limit disks and uplinks, and slow some workers' disks or processors.
Four of them at first seemed to hang. A scan on a slow disk outlasted the stall timeout, and the oracle counted its steps as progress only in the family of slow processors. It now does in both.

One of 4,000 still fails. In seed 800002544 full disks doom a join, which goes through its passes one partition at a time, and reports the failure only after 1,240 s.
