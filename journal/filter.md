# Not sending rows that match nothing

## The problem

With `--keys few-matches`, 2% of the scans have a parcel, and all of them crossed the links. A filter of the small side's keys can
rule the others out. But on the nightly job 98% match, and there it must cost nothing.

## Options

1. **One filter for the job.** Every worker needs all of it, so it grows with the small table. The big side must wait for it, and it
   must be frozen in the log, or two scans of a split would disagree. Not built.
2. **A filter for each claim, sent with its pulls.** The claim fetches the small side, builds a Bloom filter of those keys, and
   the sender applies it as it merges. Runs, scans and the ledger know nothing of it. This was built.

The sender returns the tally of what it dropped, and the claim adds that to its intake, so reconciliation is unchanged. The filter
covers every row and key of the small side that the claim sees. A side that keeps its unmatched rows is never filtered.

## When

Finished joins would tell how many rows match, but none finishes before the scan does, and by then many claims are half fetched. So each
worker makes its first claim a *trial*. The small side is scanned first, so the trial's answer comes with the first pulls of the big
side. Other claims, open ones too, get filters if at least 30% was dropped, and the saving is twice what the filters cost.

A filter takes 10 bits for each small row, and goes to every sender. So it pays less as the cluster grows. By estimate, with the
nightly tables' sizes, it stops at about 200 workers, and the rule then turns it off.

## Measured

8 workers, 100 MB each, 100 Mbit/s. One run each, on a busy machine, before and after. Every result was checked.

| Keys, night | Link MB | Seconds | CPU s |
|---|--:|--:|--:|
| few matches, `calm` | 526 → **144** | 6.7 → 3.8 | 45 → 32 |
| the same, another seed | 532 → **141** | 6.7 → 2.8 | 47 → 32 |
| few matches, `slow-both` | 511 → 153 | 6.8 → 4.7 | 46 → 34 |
| few matches, `crash` | 538 → 140 | 6.6 → 5.0 | 45 → 32 |
| Zipf, `calm` | 985 → 979 | 11.0 → 11.1 | 66 → 66 |
| uniform, `calm` | 1137 → 1130 | 13.0 → 12.4 | 69 → 64 |

`testbed night calm --workers 8 --input-per-worker 100MB --keys few-matches --runs 1 --seed 1` gives the first line.

Bad nights are quicker than before, but they are now 1.7 and 1.8 times a calm run that lasts under three seconds.

## Left out

A worker that finds the filter futile does not try again. So a table whose first splits all match, and whose later ones do not, is
sent whole. Rows that stay at home are not filtered, since they cross no link.
