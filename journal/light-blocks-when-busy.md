# Light blocks while the processors are the limit

## The problem

At [the real shape](two-levels.md), links of 10 Gbit/s were a quarter full and joins waited up to 0.9 s for a thread. Yet in one worker's log 467 pulls were dense, and the 202 light ones were mostly its own.
The dense coder took 10 of 90 CPU seconds, at both ends together. The earlier benchmark had shown it too, unnoticed: its quickest run sent 14.7 GB and took 545 CPU seconds, and the others sent 13.5 and took 650.

A receiver chose the level by timing *trains* of bytes. Each rate is only a lower bound, and a machine with no processor to spare wakes its threads late. So the measure failed just where dense blocks cost most.

## Options

| Option | Why not, or why |
|---|---|
| A lower threshold. The present one takes the dense work for 130 ns a row, and it is about 400. | The trains of a starved machine still miss it. |
| Light whenever the link is partly idle. | A slow sender's link can be full while each of its 400 receivers is idle. |
| Light while all compute threads are taken. | Dense merges keep the joins short of blocks, so it traps itself. Tried: 38 and 56% of the real shape's shuffle went light, against 72 and 61% without it. |
| **Light while the processors are waited for, and no scan is under way.** | That is the measure that heartbeats already carry, and it counts merges too. If light blocks make the link the limit, threads fall idle and pulls are dense again. On a loaded machine with slow links, a ninth of the shuffle went light. |

Scans are left out since they keep every thread busy whatever the link does. The share is smoothed over a quarter of a second, and must reach 0.8.
Meanwhile a peer is slow only if its trains take four times as long as the usual one, because all of them look slow.

## What it gains and costs

In two local profiles of 2 GB at the real shape's memory, the dense coder's four largest functions fell from 4.9 to 2.4 s. The rest is mostly from tasks that are opened during the scan, which are a quarter of so small a join.
Links carried 6 to 9% more. The writer also takes such a link for fast, so results can be up to 7% larger than zstd's own search would make them. On a starved machine the nightly data's was 3% larger.

## The dense coder itself

It was compiled for the oldest processors, with no vectors and slow shifts. It now goes through `simd::vectorized`, numbers coded strings by their codes, and finds a pattern's alphabets by comparisons.
Its format has not changed. A cluster on links of 200 Mbit/s took 77.8 CPU seconds against 88.6, in one local pair under different loads, with the other changes of that time. It was not timed by itself.
