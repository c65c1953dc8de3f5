# B851: a computed duration kept its number in a table of another unit

A model that tested the binary showed it. It is what the fix of [B638](bug-b638-an-append-changed-durations.md) left. An hour in microseconds, appended as `coalesce(wait, 0)` to a table of nanoseconds, read as 3.6 s, with exit code 0.
So it went with `CASE`, an earlier stage's value, a union with a plain integer, `unnest` and `list`.

**Cause.** A computed column was stored as a plain integer, and a duration takes a plain integer as it is.

| Option | Verdict |
|---|---|
| Give the result the type of a duration | Results would change their types, and Delta and Iceberg would refuse them. `wait // 1000 AS millis` would get a false unit. |
| Refuse a plain integer for a duration | `coalesce(wait, 0)` in the table's own unit is ordinary. |
| Track units in the planner | `join --select` has no planner, and each stage derives its types anew. |
| **The column stays a `BIGINT`, and its schema remembers the unit** | Chosen. |

**Fix.** The binder passes a unit through sums, differences and choices (`predicate/units.rs`). Any other operation puts it *in doubt*, since `wait * 1000` may be a longer time or the same one in another unit. A cast ends it.
The one mapping of a result to a table converts a sure unit, takes a doubtful one if it is the table's, and otherwise refuses (`rows/schema/units.rs`). That replaces the planner's function `counted_in`.

**Test.** `a_computed_duration_gets_the_unit_of_its_table`, and the trial `columns-computed`, in which `wait + wait` is now converted, where it was refused.

**Cost.** A cluster's schema has one more optional key, which files do not get. So an export, or a result in a folder, forgets the unit. `wait * 1000` into a finer unit now needs `wait::BIGINT`.
