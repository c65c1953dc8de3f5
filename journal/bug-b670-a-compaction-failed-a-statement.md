# B670: a compaction of another partition failed a `MERGE`

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** A `MERGE` into one day exited with 1 after another day was compacted, and said that rows had changed.

**Cause.** For a rewrite, every added or removed file counted in Delta, and every snapshot in Iceberg.

**Fix.** Only changes of rows count. A compaction fails a rewrite if it has taken a file that the rewrite removes, which was checked already and has its own message. A rewrite gives these tables no deletion vectors, so no other file matters.

**Test.** The case `a_compaction_of_another_partition_does_not_fail_a_merge`, and `bindings::a_compaction_fails_a_rewrite_of_an_iceberg_table_only_by_taking_its_files`.

**Cost.** A writer that calls a change of rows a compaction is believed, as it is by every other kind of job.
