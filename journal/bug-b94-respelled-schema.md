# After Spark set a property, `--replace` could not add a column

**Found by** a model that tested tables. The join asked for `--overwrite-schema`, though nobody had changed the Delta table's columns.

**Cause.** We know our own schema by a checksum of its text, and Spark writes that text again in its own spelling.

**Fix.** The schema is parsed and written in our spelling before it is summed. The checksums that tables already hold were taken of that spelling, so they stay valid. It costs one more parse.

**Test.** `a_replace_adds_a_column_after_another_writer_has_only_respelled_the_schema` in `cli/tests/binary/writing.rs`.
