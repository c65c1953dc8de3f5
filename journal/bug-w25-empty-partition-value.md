# An empty string in a Delta partition column became null

**Found by** a model that listed the project's promises. A column must read back as it was in its input, or the join must be refused. Here the join exited with 0 and a warning.
With `--replace-partitions`, such a row also replaced the rows of the null partition.

**Cause.** Delta's readers take an empty partition value for null, whatever the column's type, so the log has no way to state it.

**Fix.** The join now fails with exit code 2 before it commits, as it does for any other value that would change. Whoever wants the null asks for it with `nullif` in `--select`.
That also removed a special case: a table's rules no longer have to treat an empty partition value as null.

The check is made on the finished files. A rule for each row would fail sooner, but every partitioned join would pay for it, and the layout of jobs that are running at an upgrade would change.

**Cost.** A join that relied on the null now fails, after its work is done.

**Test.** `partition_values_of_every_type_read_back_and_match_another_writers` in `cli/tests/binary/writing.rs`, which expected the warning before.
