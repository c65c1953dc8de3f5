# Leaving popular rows where they are

## The problem

Under Zipf keys, half of the scans match under 1% of the parcels. Shipping those parcels to every worker is far cheaper than
shipping their scans. A tiny table is the same case with every key popular.

## Options

1. **Ship everything.** Hot partitions are cut along their splits. This is the tag `baseline`, and still what happens when no
   keys are popular.
2. **Give the pieces of a hot partition to the workers that hold its splits.** No new state. But a partition is mostly cold keys,
   whose parcels would be repeated too, and partitions fine enough to avoid that are not neighbours, so no cover spans them. Not built.
3. **Home partitions.** Popular keys hash into partitions of their own. The plan numbers splits so that each worker's are together.
   A worker then claims (home partitions, its own splits, all of the small table), and pulls the big side from itself.
4. **As 3, with both holders computing the result**, so that it needs no copy either. See [join-twice.md](join-twice.md): the CPU is not there.

Option 3 needs nothing new in the ledger, since those are ordinary covers. It is only a preference in placement. The home of a slow or
dead worker is claimed by others like any cells.

## Finding the keys

The set must be fixed before any split is scanned. Up to 32 workers each read the key column of one split and name the keys that
repeat. This happens before the job is logged, so the set is part of the plan and there is no second phase to recover. A key counts if two
samples repeat it and its rows outweigh three times its repeats in the small table. Uniform keys pass that for far less than the 10% of rows
that turns homes on.

At first every worker sampled the middle of its range. A key that is hot only in the last third of the table was missed, and that night took
1.21 times the limit (reduced size). Each now samples another stretch, and it took 1.03.

## Numbers

Standard size, Zipf keys, the same data, single runs. 30,076 keys were popular.

| | Shuffled GB | Result GB | On the links | Over input plus reference |
|---|---|---|---|---|
| ship everything | 3.49 | 4.09 | 7.72 | 0.80 |
| homes | 2.22 | 4.10 | 6.48 | 0.67 |

I had feared that repeating popular parcels in every worker's segments would swell the result. It grew by 0.3%. Times on a quiet machine are in
[docs/benchmarks.md](../docs/development/benchmarks.md).

## What went wrong

- Homes cannot move as freely as shuffled partitions, so they go first and the shuffle evens out the end. With both competing, the shuffle finished
  early and the last two seconds had idle links.
- Letting others claim the home of a slow owner relieved nothing, since they pulled it through the same link. Its splits are now moved first.
- A home used to wait for its owner's whole scan. With an 11 s scan the links were half idle. Scanned parts are now claimed early when the worker is hungry.
- With a thousand homes, and with a slow owner, see [slow senders at full size](slow-senders.md).

## Limits

Homes are off when the small table's unmatched rows are kept, because one claim would need every key of the big table. They are off when scratch is short.
A healthy owner whose home is much larger than the others' is not relieved, which by the utilisation line costs `hot-late` about a tenth of its time.
