# Further conditions, and ASOF

## The problem

The joiner decides everything by key: a key matches or it does not, and its pairs are a cross product. With `ON a.key = b.key AND condition`, each row has its own verdict.
Testing every pair would be right, but a tracking number with a million scans and a thousand periods of validity has a billion pairs, of which a million match.

## What was built

`rows/resolved/matching.rs` divides the condition at its `AND`s, after it has been bound, so the casts are those of the whole expression.

| Part | Tested |
|---|---|
| reads one side | once for each row of that side |
| the first two of the form `f(left) < g(right)` | by a search (`rows/join/candidates.rs`) |
| any other | on the pairs that the search finds, 4,096 at a time |

A key's build rows are sorted by the first inequality, and a tree of maxima over them serves the second. That one structure covers a point in an interval with either side as the build side, overlapping intervals, and bands.
A semi or anti join tries 1, 4, 16 and so on candidates for each row, and stops at the first match.

**ASOF** is the same search, stopped at the first match, since candidates come nearest first. With a further condition, DuckDB takes the nearest of the rows that satisfy it, and so does this.

**Match flags** are for each row. The plain joiner finds a probe row's verdict over several portions by joining again with the sides exchanged. Here that would evaluate the condition twice, and would not work for ASOF, so flags wait in scratch.

**The plan** may not cut the other side's splits where a side emits rows alone, since keys without their rows decide nothing. ASOF needs all right splits. `JoinSpec::uncut_sides` says so, and the ledger enforces it.
Shipping the condition's columns in key-only blocks would have kept those cuts, at the price of a third kind of block. Bloom filters, sieves and slices drop only keys that match nothing, and stay valid.

The guard on a task's size counts pairs that have passed the condition. So it stops a task only once that many are written, where the plain joiner can count them first.

## A giant key was still quadratic

The first version searched within each portion of the build side, but every portion read the whole probe side. The guess was that this constant was too small to matter.
It was not. Now, beyond four portions, both sides are sorted by key and by a column of the first inequality. Each stretch of the probe side that has one key is summarized as one made-up row with its strongest values, and a portion skips the stretch if that row finds nothing.
Only speed depends on that sort, except for ASOF's right side, where it is exact.

CPU seconds in one process on a busy machine, for one key with a million rows on each side, of which each has one match:

| | 4 GiB, one portion | 16 MiB, before | 16 MiB, sorted |
|---|---|---|---|
| left join on a range | 2.5 | 23.0 | 2.7, 3.4 |
| ASOF | 2.6 | 6.9 | 2.4, 2.2 |

On ordinary keys the search gains little. Q4, with two periods for each key and the data of [aggregates.md](aggregates.md), took 6.0, 6.2 and 7.5 with it, and 7.0, 6.3 and 8.0 when every pair was tested. The plain join took 8.5.

## What is left

- A condition such as `abs(a.t - b.t) < 5`, or an `OR` of ranges, is tested on every pair of a key. Written as `a.t BETWEEN b.t - 5 AND b.t + 5`, it is searched.
- A cast on a row with no partner [could fail the join](bug-k36-a-row-with-no-partner.md).
