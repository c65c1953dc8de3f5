# Stand-ins: modelled workers at full size

## The problem

Nobody has 400 machines with 64 TB to lend. Two things had to be known anyway: how long the join would take, and whether real
coordinators can carry it. The first projection assumed its costs, had no popular keys, and had never been held against a real run.

## Options

| Option | Why not, or why |
|---|---|
| The seeded simulator's workers, which run the real `Pulling` | Each open claim tracks every split. 1,000 workers with 40 claims of 176,000 splits would take over 60 GB. Not tried. |
| Replay a recorded trace to the coordinators | Workers answer what the leader orders, so a trace goes stale at the first difference. Not tried. |
| One coarse model, under two drivers | Kept. A claim keeps only the part that it has had from each sender. A virtual clock drives it for projections, and real sockets for the coordinators. So what the coordinators are fed is what was calibrated. |

The leader, with its planner, placement, ledger and catalog, is the real one in both. Stand-ins also take their capacity from the
real worker's budget. Keys are Zipf ranks, and the planner sees only samples of them, so how much stays at home is predicted and not given.

## Calibration

The costs that go in are bytes and CPU seconds. One constant was fitted to times: the part of a link's rate that carries payload.
It was first guessed at 0.90. The three calm runs that were kept for fitting then came out 4, 2 and 8% long, so it became 0.94.
The other 23 runs of that time were within 12% before that change, and were seen before it was made.

The runs on 100 machines came later, and changed nothing. They were within 9%. [docs/scale.md](../docs/development/scale.md) has every run.

Zipf keys on 100 machines come out 6 to 9% short, and `late` 13% since [stand-ins give up a pull whose split has moved](slow-senders.md).
The cause was not looked for.

## Wrong guesses

- I expected the model of links to be the slow part, and the leader to be cheap. The leader took four fifths of a projection's time.
  [What broke at full size](full-size.md) came of that.
- I expected several rounds of tuning. The first run was within 15% everywhere. When links are the limit, bytes decide nearly everything.
  So the match says little about sizes at which something else is the limit.

## What stand-ins cannot show

They have no TCP, so nothing of its collapse under many flows, and no round trips. Their disks are infinitely fast and never full.
A thousand of them run on one thread, so on a busy machine they fall behind, and that looks like a silent leader.
At first they planned every claim again at each change of sources, and stalled for so long that the leader counted them all as down.
