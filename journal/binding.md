# Binding claims and copies late

## The problem

The time of a join is its bytes over the links' rate, plus every moment that a link is idle. The testbed prints how full
the links were through a run, and each decision here came from a dip in that line. Figures are single runs on a busy
machine, at the reduced size unless stated.

## Claims

A worker says when it is running out of things to pull, and gets one claim. The alternative was for the leader to compute
each backlog from rates. It was not built: the worker knows its backlog exactly, and the leader only a heartbeat late.

No claim can finish before the scan does, so filling links during the scan takes many open claims. A cap of 35% of a share
left links a third full through a slow scan, and it is now 60%. That turned out to bind *all* shuffled partitions when half
of the rows stay at home, with nothing left to even out the end. So 15% of the join stays unbound until the scan is over.

## Copies

| Rule | Links full, mid-run | Idlest outbound link |
|---|---|---|
| Choose the target when the segment is written, by bytes of backlog. The target fetches six at a time. | 93 to 95% | 62 to 90% |
| The same with 12 pulls, 10 copies and more backlog | about 2 points more, within the noise | |
| A sender has six copies under way. Each target is chosen when a turn comes free, by fewest flows. | 96 to 98% | 80 to 98% |

I had expected more concurrency to be the cure. The trouble was variance. With queues at the targets, a sender's number of
flows was a matter of chance, and a sender with two flows fills a third of its link. Fixing that number at the sender, and
evening it out at the targets, gives every link about as many flows as any other.

## The end

Claims shrink to a quarter as the unbound part runs out. A worker gets one only if its links would be done with it by the
time the whole job could be. Work on a link known to be slow is revoked once it would end late. With few transfers left no link
has the backlog to be judged by, so whatever is overdue is raced by a second claim, and the ledger takes the first.

## The three policies

They share all code but `placement/shares.rs`. `even` gives every link the same fixed quota. `weighted` fixes quotas by the
rates measured when memory first fills. At 64 MiB that is within the first second, before any link has been judged, which would
have made it `even` under another name. So it gets eight more rounds, about three seconds.

## What is left

In a calm standard run of 29.1 s, about 6.5 GB on the links account for 26 s. From the utilisation line, about 1.3 s of the rest
is the start, when nothing is scanned yet; 1.3 s is links at 84 to 97% in between; and 0.5 s is the end.

## Claims are sized by the roster

A claim is a 64th of a share, and a share was the input over the workers heard from lately. So while most were silent, or had yet to find a new leader,
the rest got huge claims. The test with 100 stand-ins showed it on a busy machine, with 1,203 to 2,578 segments where about 7,500 are usual.
Starved of CPU on purpose, the old rule gave 1,347 and 7,055 segments in two runs. Dividing by the workers enrolled gave 7,456 to 7,464 in four.
Workers that are gone but not retired now make claims somewhat smaller, which was not measured.

## A step that is queued has not happened

A schedule queues steps, and the leader does them after the call. Until then the ledger and the fleet show the old state. A review by reading
found two places that forgot this. 100,000 seeds had passed over both. Each now has a script in `placement/tests/scripts`, which failed first.

**Raced cells went straight back.** They were freed, their worker was struck, and the same review gave them out before the strike counted.
The straggler then joined them twice, and nobody raced it. The oracle saw nothing, since that is only slow. The schedule now remembers its own strike.
To refuse every cover that overlaps a worker's own claims was rejected on paper: a join that hangs on the only able worker would never be tried again.

| Claims on cells that their worker already had | Before | After |
|---|--:|--:|
| 4,000 ordinary seeds | 329 | 182 |
| 1,000 with departures | 72 | 26 |
| 1,000 sluggish | 476 | 105 |

I did not trace the rest. A worker may still take such cells once its bench is over, if nobody else has.

**Two such claims could abort the leader.** In a join into S3, a written claim is accepted at once. When a worker began a session with two claims
on the same cells, the old ledger admitted the second after the first was accepted. If both were written, every new leader would have met the same.
Now all held claims are opened before any is accepted, so the winner revokes its rivals.

## Doubts are forgiven

Each doubt makes the next wait 1.3 times as long, so that work which is just long gets done. The count never fell. In a script, the twelfth stall
was noticed after 269 s, and the first after 15 s. Now an accepted segment takes one doubt away, and all twelve take 15 s.
It does so only while no spare is open. Otherwise other workers' segments would keep the wait short for a claim that is long everywhere.

With these changes, six projected nights of 400 GB on 40 workers took the same time as before, to within a second.

## When an outgrown claim is cut

A claim that was bound before its key proved hot was cut at the next review. A test that wants such a cut failed once, and then passed 24 times in a row.
We infer that the claim had been fetched between the last scan and that review. It is now cut before the last split is announced. The test is unchanged.
