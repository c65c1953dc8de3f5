# Slow senders at full size

All figures are projections by [stand-ins](stand-ins.md), with Zipf keys and one seed unless stated. None is a real run.

## The problem

At 64 TB, `slow-both` had not ended after 13 CPU minutes, where a calm night took 3 to 5. Every stack sample was in the search for
a home's free cells. I took it for a slow search. That was one cause of five, and the least. With only that mended, 400 workers had revoked
25,000 claims within six minutes, and over 200 inbound links counted as slow where 20 were.

The smallest size that I tried and that showed it was 100 workers and 4 TB, which takes 20 s of a core. It took 744 s, and 638 after the first cure below.
200 workers and 8 TB did not show it. It needs a scan of minutes, and the testbed's lasts seconds.

## Half of all links are slower than the median

While slow senders still serve what they have scanned, every receiver has its pulls waiting at them. All carry a quarter of their rate, within
a few percent of each other. Five rounds below the median then made a link slow, at what it happened to carry. Such a worker lost
all of its claims, and a sender all of its splits. The scans and pulls that followed misled the next round.

| A link lags only if also | 100 workers, 4 TB | Splits moved |
|---|--:|--:|
| nothing more | 748 s | 42,042 |
| most of its waiting was on flows that got less than their other ends offered | 639 s | 354 |
| and those other ends are not slow themselves. Kept | 638 s | 368 |
| and flows with slow ends are no backlog at all | 644 s | 1,455 |

The last forgot for a while that the slow links were slow. The third gains nothing here. It is kept because a slow
end's rate is always probed upward, and real flows are less even than modelled ones.

## A second scan waited its turn

A split that moved from a slow sender joined its other holder's queue in the order of splits, so many waited for most of the scan.
Until then every receiver pulled it through the slow link. That held the typical rate at a third of the true one, so the slow links
looked less slow, and kept more. Such scans now go first.

| | 400 workers, 16 TB | 1,000 workers, 64 TB |
|---|--:|--:|
| In the order of splits | 735 s | 1,208 s |
| Second scans first. Kept | 693 s | 1,141 s |
| And a sender with a line of 32 receivers gets less | 695 s | |
| And such a sender gets nothing | 694 s | stopped, since it was no further at 370 s |

I had expected the line of receivers to be the cure.

## A moment's verdict threw away a quarter of an hour

A verdict takes two rounds at any size, but at full size a worker holds 47 claims through the scan. It now keeps them until it has
been slow for 3% of the time that fetching them again would take. At the standard size the two rounds are already more.
The night `flicker` slows another 5% of links for 2.5 s, twenty times. On 400 workers and 16 TB it took 762 s without the wait, and 716 with it.
On 100 workers and 4 TB it took 732 and 725. No other part was tried.

## Homes cut each other up

The free cells were one region, in slabs of partitions. Every home's edges divided every slab, so finding one home's cells meant passing
over those of all. That was done for each open home and each hungry worker, before asking whether it had room, and again after every second scan.
Each home now has a region of its own (`placement/unclaimed.rs`), room is asked first, and only the last first scan offers work to all.

Claims on a home no longer end at other homes' edges, so the standard job has about 9% fewer segments. Over 30 seeds at the standard size,
with all of these changes but the last section's:

| Seconds | `calm` | `slow-in` | `uneven` | `crash` | `pause` |
|---|--:|--:|--:|--:|--:|
| Before | 29.43 | 30.34 | 40.87 | 32.61 | 31.20 |
| After | 29.48 | 30.50 | 41.13 | 32.57 | 31.25 |

Medians of three seeds differ by up to 1.3 s, which `crash` shows to be mostly chance.

## A home came straight back

A slow owner's claims on its own home were revoked for being late, and then given back to it, since nobody else may claim a home that is kept.
In seed 18815 one cover was issued 59 times. They now stay, and the owner's splits are moved, which opens the home. No cover is issued over twice.

## A fault of the model, which false verdicts had hidden

After all that, `late` on 100 workers and 50 GB went from a mean of 72 s to 83, over eight seeds. Stand-ins went on pulling a split from a
slow sender after it had a new source, which a real worker does not. Being wrongly judged slow had freed them. They now give such a pull up, and the
mean is 66 s. The real run, of older code, took 73.2 s, so that projection is now 13% short.

## At 64 TB now

| Over calm | `slow-both` | `slow-out` | `late` | The leader's CPU seconds, on these and calm |
|---|--:|--:|--:|--:|
| 400 workers | 1.07 | 1.05 | 1.05 | 103 to 119 |
| 1,000 workers | 1.09 | 1.08 | 1.05 | 92 to 99 |

With uniform keys, `slow-both` on 400 workers went from 1.20 to 1.06. [docs/scale.md](../docs/development/scale.md) has every night.

## What is left

- A calm night on 100 workers and 4 TB still moves 7,400 splits, after a few sound senders are judged a little slow late in the scan.
  It ends at 0.97 of the limit, and 400 workers at full size move about 260. The cause was not found.
- An inbound link that has recovered is not tried again while its worker is full of segments to send. On `flicker`, up to a third stayed unused for a while.
- Links carry little until a quarter of the scan is done, so slow senders are found only then.
