# B127: a commit left a Delta table's symlink manifests stale

**Found by** a model that tested the connectors, as a lead. With `delta.compatibility.symlinkFormatManifest.enabled`, Spark lists each partition's files after every commit, for readers that know no log.
A join did not, so those readers kept the old rows, with no warning.

**Cause.** The property is no feature of the protocol, so nothing made us look at it.

**Fix.** Whoever reports a commit first writes the manifests of the latest version, and deletes those of partitions that are gone (`delta/symlinks.rs`). It does so again, up to three times, if the table has moved on.
Refusing such tables would have been shorter, but they are ordinary. As with Spark, the partitions do not change at one instant, and a writer that stalls can put an older list back until the next commit.

**Cost.** In such a table, one more reading of the log and one write for each partition. Other tables make no further request.

**Test.** `a_commit_updates_the_symlink_manifests_of_a_table_that_asks_for_them` in `cli/tests/binary/table_upkeep.rs`. Its folders' names are those that Spark gave. Presto itself was not run.
