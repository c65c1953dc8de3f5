# `--replace-partitions` kept the old rows of a `CHAR` partition

**Found by** a model that tested the connectors. Spark wrote `'ab'` to a Delta table partitioned by a `CHAR(5)`, and a join replaced that partition. It exited with 0, and the table had both rows.

**Cause.** Spark logs the value as it was given, and we log it padded. A scan pads both, but the commit had a parser of its own, the kernel's `parse_scalar`, which knows nothing of `CHAR`.
The check for conflicts used the same comparison, so it also missed another writer's change to that partition.

**Fix.** `PartitionKeys` in `rows/src/layout/` reads a value by the table's own column, with the parser that a scan uses, and compares a `CHAR` without its padding.
Logging our values unpadded would not have done, since `'ab '` is a third spelling, and padded values are already in tables. A `VARCHAR` keeps its trailing spaces.

**Cost.** None.

**Test.** `a_partition_is_replaced_however_the_log_spells_its_value` in `cli/tests/binary/writing.rs`.
