# Relations that a statement reads twice

All readers of a relation must see the same rows ([B49](bug-b49-a-with-was-two-tables.md)). Only the chosen design was built, and none was timed.

| Option | Why not |
|---|---|
| Make every operator deterministic | Ties can be broken by content, but a sum of floats would need exact accumulators, and `LIMIT` a sort. |
| Give every `WITH` that is used twice a stage | A filtered scan of the largest table would be written out, though reading it twice is safe. |
| Find equal subplans after optimizing | Each copy has other filters and names by then, so they are not equal. |

The resolver notes which `WITH` is named in several places, and which subquery an alias has copied (`resolve/repeats.rs`). Before any filter moves, each copy is replaced by a scan of one shared plan (`logical/shared.rs`).
A copy stays as it is only if it has nothing but scans, filters, projections, unions and plain joins. An aggregate of integers would be safe too, but the logical plan knows no types, and computing it once saves a shuffle.

Three things keep the sharing from costing more than it must.

- The topmost projections stay with each reader, so an expression still runs only on the rows which that reader wants.
- Each node of the shared plan gets the `OR` of those of its readers' filters that can go down to it. One more `OR`, for each column that all of them compare with constants, skips partitions.
  Beyond 2 KiB of text they are left out, so that they stay within the evaluator's limits.
- The stage has only the columns that some reader needs. Stages are written from the result backwards, so the first reader does not know those of the others. If a later one needs more, the whole request is written a second time.

## The cost

The shared result is written to two workers and read back, where a reader might have gone on in the same tasks. So `latest` joined to two tables takes one more stage than before, and is numbered once and not twice.
If one reader has no filter, or the readers filter different columns, the stage reads every partition. A cast below its groups can then fail on a row that no reader wants.

Two subqueries that are merely written alike are still two relations.
