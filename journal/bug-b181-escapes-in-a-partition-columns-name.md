# B181: a partition column was renamed by its folders

**Found by** a model that tested clients and connectors. With `--partition-by`, `ship%20day` read back as `ship day`, and `km/h` as `km%2Fh`. A name with a tab or a line break stalled the job.

**The cause.** The writer escaped only `/` and `=`, and no store takes a control character in a path. The reader decoded everything but those two and `%`, because a file's partition values are kept as the text of its folders.

**The fix.** The writer also escapes control characters, and a `%` that could be taken for an escape. The kept text still has the escapes of those three characters, so `export` can write it, and `PartitionValues::column_name` decodes it for the schema.
A lone `%`, as in `50%`, is not escaped, so that such tables keep their folders and their digests. A Delta table or a file list may now have such a partition column too.

**The cost.** A folder named `km%2Fh=` gives the column `km/h` once it is attached or loaded again. Tables in the catalog keep their names.

**The test** is `a_partition_column_keeps_a_name_that_needs_escapes`, which failed before the fix.
