# A witness for slow links: the lag of a link's own queue

## The problem

[Blame](judging-links.md) works from flows, and every flow has two ends. On 20 workers that was enough. On more it was not, and we had not looked.

A calm night on 100 separate machines of one core took 152 s, where its bytes need 112 s at line rate. The links were 70 to 80% full through the second half.
The leader's log showed why. **A third of all links were rated slow, and none was.** It had moved 12,000 splits and claims for nothing. A link
that was rated low got little work, so it could not show that it was sound. In a crowd of 400 on one machine, 108 of 800 ends were rated slow on a calm night.

We had answered each such case in a crowd with one more excuse: not while scanning, not while sending hard, not with fewer than twelve waiting. The cause was always
the same. A slow flow does not say where it waited.

## The idea

One path crosses a worker's link and nobody else's: the one to the leader. So the pace and the heartbeat now carry the time of their sending. Arrival less
sending, held against the least ever seen, is how long that message queued. It is known for each direction apart, and no clocks need agree (`placement/links/lag.rs`).

A link that limits its flows has a queue. We first only logged the lag, at each moment when a sound link was convicted on the 100 machines:

| Wrong verdicts in one calm run | Count | Lag of that direction, in the samples that we read |
|---|--:|---|
| inbound | 320 | 0 to 7 ms in most rounds |
| outbound | 152 | 20 to 100 ms in most; about 0 in the worst, which were rated at 1 to 20% |
| for comparison, a full uplink | | 40 to 75 ms |

## What was tried

100 machines at 50 Mbit/s with 500 MB each. Two fleets ran side by side. The later figures are single runs.

| Rule | `calm`, s | `slow-both`, s | Moves when calm |
|---|--:|--:|--:|
| Blame alone | 151.8, 153.3, 156.0 | 169.4, 172.8, 175.4 | 9,400 to 12,000 |
| Blame needs a queue as its witness | 131.3 | 138.0 | 511 |

On 260 machines that was not enough. Forty inbound links were convicted during the scan, and stayed at 0.6 until the end. They were given less than their
rating, and only carrying more than it could raise it. So a link with no queue now gains 5% a round, up to twice what it carries. In the next run as many were convicted, and three were left after 100 s.

**Without a queue, a verdict is still possible.** A slow disk has none, and nor has a link that drops what it cannot carry. It then takes eight rounds in place of two,
and more flows waiting than is usual.

**In a crowd on thin links, blame is not used at all** (`placement/links/choke.rs`). A link is slow if its queue stays long while it carries little. On 400 workers with 20 slow, that
found exactly those 20, in 4 to 7 s. It replaced four of the excuses.

## What it cost elsewhere

Nothing that we could tell from noise. Twenty workers at 16 Mbit/s with 40 MB each, on twelve machines of eight cores. Commit `280e55c` alternated with the engine just before `708949c`,
which also has the changes for [crowds](crowds.md).
Each figure is the median of three runs, for each of two machines.

| Night | Before, s | After, s |
|---|--:|--:|
| `calm`, on each of twelve | 30.7 to 32.3 | 30.6 to 32.5 |
| `slow-in` | 33.2, 32.2 | 32.8, 32.3 |
| `slow-both` | 32.4, 33.0 | 32.7, 32.4 |
| `slow-out` | 32.5, 32.4 | 32.6, 32.5 |
| `late` | 32.2, 32.7 | 32.1, 32.6 |
| `wander` | 35.2, 35.5 | 34.8, 33.3 |
| `recover` | 39.5, 38.4 | 37.6, 38.5 |

An earlier form was about a second slower on `slow-both`, `late` and `wander`, in two runs each. A pace that is stuck in a queue has not arrived, so its lag was
known only a round later. A pace that is overdue now counts as queued.

The leader sends its pace at every tick while a job runs, which is about a thousand small messages a second.

## Wrong guesses, and what is left

- *False verdicts are a disease of tiny pulls.* They cost the fleet, whose pulls are large, 14% of a calm night and 20% of a bad one. The crowd only made us look.
- *They are why the crowd is slow.* With almost none left, its calm run went from 107 s to 95 s, and no further.
- Lag includes the wait for a processor. On 260 machines of one core, where the network's tunnels share that core with the scan, sixty or more inbound links were
  still convicted in the first 30 s, and the links were 70 to 80% full for the first half. That is the largest loss at that size.
- The simulator's workers send no stamps, so it exercises blame as it was, and none of this. Unit tests and real runs do.
