# B96: an Iceberg table that was partitioned by a UUID cannot be replaced

A model that tested the connectors found it. `--replace` fails with an Avro error if files remain from the former partitioning.

**Cause.** A replacement writes the old manifests again, with their files marked as removed. The `iceberg` crate declares a UUID in Avro as a string, and then gives it bytes.

**Fix.** The crate is shown 16 fixed bytes, which is how Iceberg stores a UUID, and the file's header then gets the true types (`iceberg/write/uuid_partitions.rs`). The ranges of partitions stay as their writer gave them, since libraries order UUIDs differently.
Leaving the removed entries out would have been shorter, but other writers find their conflicts by them. Other manifests cost no more.

**Test.** `an_iceberg_table_that_was_partitioned_by_a_uuid_is_replaced` in `cli/tests/binary/writing.rs`, in which pyiceberg reads the removed entry. On a table that Spark had written, Iceberg's Java library read the three removed partitions rightly, and Spark then updated the table and expired its snapshots.
