# Telling which link is slow

## The problem

Receivers report bytes and waiting time for each sender. A slow flow has two ends, and a link with little to
carry looks slow whatever it could do. A wrong verdict is costly: a sender thought slow has its splits scanned
again elsewhere, which takes processors from everyone.

The figures below are single runs at the standard size, or at the reduced one where it says so, on a machine
that was busy with other work. They show what went wrong, and are not benchmarks. That noise was useful: it is
what a cluster with too few cores looks like.

## What was tried

| Step | Rule | What showed the fault |
|---|---|---|
| 1 | Blame an end when its flow is under 0.6 of what the other end could give. Lower its rate after two rounds with 2.5 blamed flows. Typical is the upper quartile of best rates. | With processors short, a *calm* run made 546 to 717 moves and spilled 10.4 to 10.6 GB in place of 7.6. A worker that had been paused never got work again, since nothing could raise its rate. |
| 2 | Also require flows slower than other links' *now*. Let an idle link drift back to a tenth. | Still 413 moves and 372 MB sent again. Everyone carried 30% of their best, so a link at 18% counted as crawling. |
| 3 | Let typical fall with what links carry lately. | 48 moves and 8 MB. Kept. |
| 4 | Probe a slow link with half as much again whenever it is not blamed. | On `uneven` (reduced), a link at 0.37 was rated 0.37, 0.57, 0.37, 0.57. Splits went back and forth: 667 moves. |
| 5 | Probe by 12% over what was really carried, and by more each round that it keeps up. | Steady to within a few points; 203 moves. A link at about 0.7 was now missed for 34 s, and held up the end by 7 s. |
| 6 | Five rounds of being a little slower than the median also count. | Kept. |
| 7 | Do not time pulls that hold only the small table's rows. | Those last one round trip whatever the link. They had rated healthy receivers at 2%, and kept them there. |
| 8 | Step 6 counts only flows that got less than their other ends offered. | At full size it had blamed half of the receivers for [waiting on slow senders](slow-senders.md). |

On a hundred workers these rules still convicted a third of the sound links. [Lag](lag.md) cured that.

## A slow inbound link looks slow outbound

Requests and acknowledgements for what a worker sends wait in its inbound queue, half a second at a tenth of the
rate. A worker that was slow only inbound sent at 15 to 35%. With one copy of the input, that would be the whole job.

Fewer pulls in flight would not do: one TCP flow fills a queue. So a crawling inbound link whose worker must send is
left idle, and probed for a second now and then. It gives up 0.5% of the cluster's capacity. `one-copy` (reduced) then
took 32.7 s, against 31 to 34 for calm.

My first rule was never to judge an outbound link while the inbound one was full. That was wrong, because the
effect works both ways. On `slow-both` each direction excused the other, the slow sender was found after 10 s, and
one run took 40 s in place of 31. An excuse now lasts three rounds.

## What estimates are used for

Little, on purpose. A receiver asks for a claim when it runs short, so shares follow real speeds with no estimate.
Estimates decide who serves each split, how many copies a worker sends and gets, and who must stop taking claims near
the end. A link under 0.8 of typical is trusted with less than its nominal share in each. Adding that slack, and counting
what an owner must still send of its home, took `uneven` from 46.1 s to 39.9 s, though the machine was also quieter.

A slow processor or disk at a sender shows as a slow outbound link, and gets the same cure. A shared uplink shows as
several slow links. `placement/causes.rs` tells these apart for the operator: by the time that a worker waits on its disk, by
how long its joins take, and by slow links being fast to each other. A slow disk is also passed over for copies, since a copy
that has arrived and waits for its sync looks finished to everything else. On separate machines that had cost 8 s at the end.
