# B851: a computed duration keeps its number in a table of another unit (open)

A model that tested the binary showed it. It is what the fix of [B638](bug-b638-an-append-changed-durations.md) left. An hour in microseconds, appended as `coalesce(wait, 0)` to a table of nanoseconds, reads as 3.6 s, with exit code 0. The bare column reads as an hour.
So it goes with `CASE`, with a value that an earlier stage has computed, and with a subquery in `VALUES`. In `INSERT`, `UPDATE` and `MERGE`, `wait * 2` and `-wait` do the same, although `wait + wait` is refused. `UPDATE` and `MERGE` used to refuse them all.

**Cause.** A computed column is stored as a plain integer, and a duration takes a plain integer as it is.

**Not fixed.** A computed column would have to keep its unit, which changes the types of results. Refusing plain integers would also refuse `coalesce(wait, 0)` in the table's own unit, which is ordinary. No code was tried.

**Test.** `a_computed_duration_gets_the_unit_of_its_table` is expected to fail.
