# F9: with 5% of links at a tenth, some joins take more than 1.5 times as long

**The join with tables in S3 keeps the bound, and so do most short joins since [the fix](#the-fix). Some joins of three seconds do not, so the bug is open.**

## How it showed

Release 0.1 broke the bound in five kinds of run. They were run again with a release build of `247266b`, on an otherwise idle machine with 32 cores and with the disks in memory.
Six clusters ran side by side, at a load of 17 to 34. Each night has seeds 1 to 3, and each time is over that of the same seed's calm run. Results were not compared with DuckDB's.

| Night | Calm, s | 0.1: median, worst | `247266b`, by seed | Bound |
|---|--:|--:|--:|---|
| Tables in S3, 20 workers at 20 Mbit/s, 1 GB. One link slows both ways at 35% | 48 | 2.47, 2.55 | 1.03, 1.06, 1.05 | kept |
| The same, slow from the start | 48 | | 1.05, 1.04, 1.05 | kept |
| 20 workers with 48 MB each at 4 Mbit/s, `slow-in` | 29 | 1.09, 1.35 | 1.17, 1.04, 1.00 | kept |
| The same, `late` | 29 | | 1.04, 1.01, 0.97 | kept |
| With 12 MB each, `slow-in` | 9 | 1.42, 1.95 | 1.34, 1.15, 1.04 | kept |
| The same, `late` | 9 | | 1.07, 1.14, 1.16 | kept |
| With 6 MB each at 8 Mbit/s, `slow-in` | 3 | 2.37, 3.03 | **1.71, 1.54, 1.59** | broken |
| The same, `late` | 3 | 3.03, 3.40 | 1.44, **1.50, 1.65** | broken |
| 40 workers with 2 MB each at 2 Mbit/s, `late` | 18 | 1.50, 2.05 | **1.78**, 1.30, **1.54** | broken |

```sh
testbed night s3-slow-both --size reduced --rate 20Mbit --input-per-worker 50MB --seed 1      # and a copy of s3-late.toml with at = [0.35, 0.35]
testbed night calm slow-in late --size small --keys few-matches --seed 1 --rate 8Mbit --input-per-worker 6MB      # and 4Mbit with 12MB, and with 48MB
testbed night calm late --size crowd --workers 40 --input-per-worker 2MB --seed 1
```

Two more nights are on record as past the bound, and neither is shown to be mended:

- [400 workers](benchmarks-of-release-0-1.md#crowd), on release 0.1. One run of `late` at `7be2e74` took 113.0 s, or 1.25 times its calm run. Release 0.1 also had runs like that.
- [`tight`, on one shared disk](disks.md). Its calm run took 83 s at `7be2e74`. The slowed run was cut off by a time limit on the whole measurement, and gave no figure.

## The cause

The scheduler of 0.1 could not see traffic with S3. [Its successor](one-model-of-resources.md) can, and was written before this round of fixes.

**A join of 3 s** paid 1.2 to 2.3 s for one slow link, and once 3.3 s, where in 0.1 it paid 4 to 8 s. A link is judged in rounds of at least 0.4 s, and a verdict takes at least two of them.
The work on that link must then be done again elsewhere. That cost does not shrink with the join.

**With 40 small workers** the time goes after the verdict. Two runs were traced, with a debug build on a busy machine. Both slow links were found within 2.5 s, and the joins then went on for 16 and 20 s more, with
most links nearly idle. In both, a file had its two holders among the slow, and every task needs every file. That is the condition which the promise states, but a third run passed 1.4 times calm with no replica made.
In one of the traced runs, 5 s also passed between the last accepted segment and the commit. We infer that the commit waited for a slow holder to confirm its copies, and that wait protects the result.
These times have not been shown to be the least that the slow links allow.

## The fix

Rounds of 0.2 s for every join were tried first, and not kept. They halve the evidence behind every verdict, and false verdicts have [cost long joins the most](s3-speed.md#what-was-tried).
Traces of the slowest projections then showed four separate waits.

| The join waited because | Now |
|---|---|
| A verdict took two rounds of 0.4 s. | Rounds begin at 0.2 s when the cluster gets work, and grow to 0.4 s within 6.4 s. So short rounds are used only while little work can be lost. |
| A link was judged only with 2.5 flows waiting. One that slowed near the end, with two copies to receive, was never found. | One flow is enough if the link carries under a quarter of what its path allows, and its own queue delays every message by 20 ms. |
| A worker that was known to crawl kept its last task unless that would take about three times as long as a new one. | Near the end, an idle worker races it as soon as that would be quicker. |
| Files whose holders were all slow were all fetched from the first holder. | The holders share them, the largest first. |

## Where it stands

Release builds of `659d62f` and `5144971` alternated on an idle machine with 32 cores, with the disks in memory and up to four clusters side by side. Results were not compared with DuckDB's.
Times are over the same seed's calm run, as median and worst, with the number of runs that passed 1.5.

| Night | Runs | Calm, s: before, after | Before | After |
|---|--:|--:|--:|--:|
| 6 MB each at 8 Mbit/s, `slow-in` | 9 | 2.7, 2.9 | 1.74, 2.15 (8) | 1.25, **1.66** (1) |
| The same, `late` | 9 | | 1.51, 1.97 (5) | 1.27, **1.99** (2) |
| 12 MB each at 4 Mbit/s, `slow-in` | 3 | 9.3, 8.8 | 1.20, 1.28 | 1.15, 1.24 |
| The same, `late` | 3 | | 1.11, 1.29 | 1.10, 1.15 |
| 30 MB each at 16 Mbit/s, `late` | 3 | 22.3, 23.6 | 1.06, 1.07 | 1.00, 1.02 |
| 40 workers with 2 MB each at 2 Mbit/s, `slow-in` | 6 | 18.1, 18.5 | 1.09, 1.13 | 1.07, 1.14 |
| The same, `late` | 6 | | 1.50, 2.35 (3) | 1.48, **2.37** (3) |

An earlier comparison, before races were added and the rule for single flows was narrowed, had 2 of 18 short runs past the bound, against 16 of 18 for `659d62f`.

**The night with 40 workers is no better.** Its links slow both ways. Seeds 1 and 4 were traced, and in each a file had both copies on the two slow workers.
In seed 1 that file has 182 kB, which needs 7.3 s on one link of 25 kB/s, where the bound leaves 9 s. The verdict took about 4 s more, and the slow links stayed full for about 17 s after it.
We infer that they were still sending what had been queued before. So the file explains a part of the time, and not all of it. Seed 2 was not traced.
The nights with 400 workers and with one shared disk were not run again.

### What the simulator still shows

The real leader was projected with 72 seeds for each of three sizes, with the links slowing at six moments between 25% and 85% of the join. These are the mean and the worst time over the same seed's calm run.

| Join | Inbound, from the start | Inbound, midway | Both ways, midway |
|---|--:|--:|--:|
| 20 workers at 8 Mbit/s, 6 MB in all | 1.03, 1.48 | 1.08, 1.40 | 1.21, **2.14** |
| The same, 12 MB | 1.01, 1.41 | 1.00, 1.22 | 1.07, **1.57** |
| 40 workers at 2 Mbit/s, 80 MB | 1.04, 1.19 | 1.06, 1.25 | 1.11, 1.42 |

No projection passes the bound when only receivers are slow. Five of the 144 joins of a second or two pass it when the link slows both ways.
The night with 40 workers keeps it, so the simulator does not show what made the real one take 2.37 times as long. It has no packets and no sockets, which fits the inference above but does not prove it. Nothing was changed.

### The last measurement

Release builds alternated on an idle machine, one cluster at a time, with the disks in memory. Results were not compared with DuckDB's. Each time is over the same seed's calm run, for seeds 1 to 3.
`0e7bf43` was in both [comparisons](cost-of-the-fixes.md#the-later-fixes), and so has two columns. They show how much one seed varies from run to run.

| Night | Calm, s | `659d62f` | `0e7bf43` | `0e7bf43` again | `0f494292` |
|---|--:|--:|--:|--:|--:|
| The standard size, `slow-in` | 29 | 1.05, 1.06, 1.03 | 1.04, 1.03, 1.03 | 1.04, 1.04, 1.01 | 1.00, 1.04, 1.03 |
| 40 workers with 2 MB each, `slow-in` | 18 | 1.20, 1.18, 1.06 | 1.13, 0.98, 1.16 | | |
| 6 MB each at 8 Mbit/s, `slow-in` | 3 | **1.86**, 1.47, **1.65** | 1.29, 1.23, 1.38 | 1.34, 1.30, **1.97** | 1.26, 1.32, 1.30 |
| The same, `late` | 3 | **1.56**, **1.76**, **1.57** | 1.33, 1.43, **2.24** | 1.15, **1.61**, **1.69** | 1.16, 1.44, **1.68** |

So the joins of 3 s still pass the bound at times. The nights with tables in S3, and `late` on 40 workers, were not run again.

## The tests

These are in the simulator's `models.rs`. They run the real leader on a virtual clock, so a machine's load does not change them.

| Test | Times calm, before |
|---|--:|
| `a_short_join_keeps_the_bound_when_a_link_slows_midway` | 2.82 |
| `a_link_that_slows_with_few_transfers_left_is_found` | 2.58 |
| `slow_holders_share_the_sending_of_the_files_that_only_they_have` | 1.88 |

`a_join_of_about_a_second_keeps_the_bound_when_a_link_slows_midway` is expected to fail. Two of its 16 seeds pass the bound, at 1.56 and 1.71.
`slow_links_cost_little_unless_placement_ignores_them` guards long joins.

## What it cost

A verdict in the first seconds of a join rests on half as many heartbeats. Calm joins of 3 s made 4 moves in place of 1, and took 0.2 s longer.
Calm joins of 22 s took 6% longer in the comparison above, and the same time in the earlier one, when the machine's host was quieter. No format or message changed.

Our first rule for single flows did not ask what the path allowed. `a_join_spares_the_uplinks_only_where_they_are_scarce_and_that_pays` then failed, and passed again once it did.

## The attempt to break it

An independent review ran ten joins in a row through the real binary, on a heavily loaded machine, with two of eight workers at a tenth of the bandwidth and a stall timeout of 10 s.
All committed, in 1.9 to 5.0 s against 1.7 to 7.5 s before these changes, and the last result had exactly the right keys. So it found no endless racing or moving. By reading, the new rule races a task only while it has no rival.
No link was slowed in the middle of a join, and the sharing of replicas was only read.

The test that was expected to fail now has to pass, with the same sizes, seeds and bound.
