# B1003: a change to a table ended the unit that it remembered

A model that tested the fix of [B851](bug-b851-a-computed-duration-keeps-its-number.md) found it. A table was made from `coalesce(wait, 0)` in microseconds, and then got plain durations in the same unit. Appended to a table of nanoseconds, all its hours read as 3.6 s, with exit code 0.
An `INSERT` of a number did the same, and so did an `UPDATE` that matched no row.

**Cause.** The column forgot its unit unless the new values *remembered* the same one. Its old values then passed for plain integers.

**Fix.** It keeps the unit if the new values have it in any way. Otherwise the unit is in doubt (`Field::counting_also`), so a duration of another unit refuses the column.

**Test.** `a_stored_computed_duration_keeps_its_unit_through_changes`.

**Cost.** A column that an `UPDATE` has rescaled needs a cast to `BIGINT` before it goes into a duration of another unit than its first.
