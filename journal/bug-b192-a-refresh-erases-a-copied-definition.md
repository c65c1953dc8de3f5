# B192: a refresh erased an Iceberg table that was made from a copied definition

**Found** by a model that tested the fix of [B148](bug-b148-a-join-revives-a-refreshs-mark.md), which caused it. No release had it.
Spark dropped a refreshed table, made it again from `SHOW CREATE TABLE`, and inserted two rows. Once the history was gone, a refresh exited with 0 and erased them.

**Cause.** A file with the last refresh's sequence number counted as proof of descent. The property with that number is copied with the definition, and a new table's first file has number 1 too.

**Fix.** The property now has the table's UUID before the number, and counts only in that table. Spark's `REPLACE TABLE` keeps the UUID, but goes on counting, so it reuses no number.
A value with no UUID is ignored. It costs nothing.

**Not chosen.** Without this proof, a table that is compacted and cleaned every night would be refused every night.

**Test.** `a_refresh_does_not_overwrite_a_table_that_was_made_from_a_copy_of_its_definition` in `cli/tests/binary/table_upkeep.rs`.
