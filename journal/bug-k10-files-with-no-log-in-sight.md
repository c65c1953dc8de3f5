# K10: a table's files are read with their deleted rows if its log is out of sight

**Found by** a model that reviewed the guarantees. Files with [a table's marks](../docs/reference/joins.md#when-the-log-is-out-of-sight) are refused. What is left are files with none.

## No reader can tell

1. Take a plain folder F of Parquet files. A join must read all their rows.
2. Iceberg's `add_files`, or a Delta log elsewhere with absolute paths, makes them a table without changing a byte, a name or a time in F. So does `CONVERT TO DELTA` of a folder above F.
3. A `DELETE` that covers one whole file then changes only the log.
4. A reader that sees only F gets the same answer to every request as in step 1, so it reads all the rows.

To refuse step 4 is to refuse step 1, which is every plain folder. Names such as `part-00000-UUID.c000.snappy.parquet` do not help, since Spark gives them to plain files too.

`unmarked_files_of_a_table_whose_log_is_out_of_sight_are_refused` in `cli/tests/binary/table_upkeep.rs` is expected to fail.

## Review

A model that reviewed it found the proof sound: the two folders answer every request alike.
