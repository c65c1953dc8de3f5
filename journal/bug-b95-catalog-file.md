# `.pyiceberg.yaml` was not read as pyiceberg reads it

**Found by** a model that tested tables. `warehouse: 012345678901` was sent without its zero, and a file with a byte order mark or `Catalog:` had no catalog.

**Cause.** Our YAML library gives values types, where pyiceberg takes all as text. The top key was matched exactly.

**Fix.** Every value but a null reaches the loader as quoted text. The mark is skipped, and the top key may have any case. The small file is parsed twice.

**Test.** `the_file_is_read_as_pyiceberg_reads_it` in `storage/src/iceberg/config.rs`.
