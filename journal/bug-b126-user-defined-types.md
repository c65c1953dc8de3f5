# B126: a Delta table with a column of Spark's vectors could not be used

**Found by** a model that tested the connectors, as a lead. Spark wrote a table with a `VectorUDT`. Every read and append exited with 2, even without that column.

**Cause.** `delta_kernel` parses the type `udt` only with its feature `udt-in-dev`.

**Fix.** The feature is on, and such a column has the type in which it is stored. Rewriting the schema before the kernel sees it would have had to cover commits, checkpoints and checksums, and be undone in each that we write.
Spark's statistics treat the column as one value, so a commit states none for its parts. Spark read the table rightly after our append.

A *result* with such a column is still refused by name as a Delta output, as it is when the column comes from Parquet. A struct of the same members can be appended.

**Test.** `a_delta_column_of_a_user_defined_type_is_read_and_written_as_it_is_stored` in `cli/tests/binary/table_upkeep.rs`.
