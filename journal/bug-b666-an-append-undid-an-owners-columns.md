# B666: an append undid what an owner had made of a placeholder

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** A failed job left its empty table in Glue. Its owner added a column and a partition field, and the next `--append` took both away, with exit code 0.

**Cause.** A table with our mark and no snapshot counted as none, whatever else had been done to it.

**Fix.** It counts as none only while it has one schema, one spec and no sort order. The log of metadata files would show any change, but a catalog may leave that out, and a new property harms nobody.

**Test.** The case `an_append_keeps_what_an_owner_has_added_to_the_empty_table_of_a_failed_job`.

**Cost.** A job with no `--append` or `--replace` is refused such a table, as it is any other.
