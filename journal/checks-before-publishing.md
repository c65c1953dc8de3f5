# Checks before publishing are stages that ship only keys

A parcels table that was empty, or loaded twice, replaced a good result in silence. `--validate`, `--max-unmatched` and `--min-rows` must be exact, or they would be trusted for nothing.

## Why the join cannot make them

The join [counts matches](match-counts.md) almost for free, so the first idea was to judge those counts, and to notice repeats in its hash table. Every way in which it saves work breaks that.

| Saving | Hides |
|---|---|
| A hot key is divided among tasks | two rows of a key that meet in no task; the small side's unmatched rows |
| Bloom filters and sieves | repeats of a key that has no partner; how many skipped rows pass the predicate |
| A partition that exceeds memory | whether a row matched in any portion |
| A refresh | nearly all rows |

Switching these off under a check would have touched each of them, and still left a refresh needing something else.

## What was built

The leader derives up to two [earlier stages](query-stages.md) from the join, with its keys and predicates. They run side by side before it, so a bad input fails the job before any result is written.

- `--validate` is a full join with whole keys, of only the sides that must be unique. Its tasks write nothing, and fail the job with the first repeat that they find. It resolves its keys as the user's kind of join would, since their common type depends on that.
  A `GROUP BY` would have needed no new task, but it could not name the key, and `--on` is not SQL.
- `--max-unmatched` is an anti join that yields a constant. Its ledger has both counts, and the catalog judges them when the stage ends.
- `--min-rows` is judged by the catalog wherever a job can commit: publishing, sealing, and leaving a refreshed table unchanged.

On the data of [the lookups' measurement](lookups.md#what-it-costs), in CPU seconds:

| | Seconds | Median over the plain join |
|---|---|---|
| The plain join | 8.8, 9.4, 9.4 | 1 |
| `--validate m:1` | 9.4, 9.7, 9.8 | 1.04 |
| `--max-unmatched 0` | 10.2, 10.5, 11.0 | 1.13 |

So `--max-unmatched` costs more than an incremental refresh is meant to. Counts for each group in the refresh's record could save that, and were not built.

## Meanings

pandas takes two null keys for a repeat, because its nulls match. Ours match nothing and multiply nothing, so they are no repeat unless the key is null-safe. As in pandas, a repeated key counts even if it has no partner.
With a further condition, a user who writes `m:1` means one partner for each row, and not one row for each key. That would be another check, so the flag is refused there.

## What a second review found

A model that had not written the checks ran 975 commands against DuckDB's counts, with each limit one row to either side of the truth. They had all six joins, either side larger, hot and null keys, predicates, partitions, `sql`, Delta, 16 MiB, and six nights of `--refresh`. Every verdict was right, and no failure published anything.

Reading found one hole. In a query, a check and its join may read the same earlier stage. If that result was lost after one of them had ended, only the other read the new one, which can have other rows where `row_number()` has ties.
A loss now also discards whatever was made from a stage that must run again. Nothing else shares a stage, so queries without checks repeat no more than before.
