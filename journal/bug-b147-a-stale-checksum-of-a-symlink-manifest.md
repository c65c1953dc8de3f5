# B147: Hadoop could not read a symlink manifest that a join had rewritten

**Found by** a model that tested [the fix of B127](bug-b127-symlink-manifests.md). After one append to Spark's table on a disk, Hadoop threw `ChecksumException`. It was a regression.

**Cause.** Hadoop keeps `.manifest.crc` beside the manifest, and we left it.

**Fix.** Those files are deleted before the manifests are written. Hadoop reads a file that has none. Writing a new one would leave a moment, or a crash, in which the two disagree.

**Cost.** One deletion for each manifest that Spark has written since.

**Test.** `a_rewritten_symlink_manifest_keeps_no_checksum_of_the_old_one` in `cli/tests/binary/table_upkeep.rs`.

## Two leads of the same model that are no bugs

A `DOUBLE` partition of 1e10 gets two folders of manifests, since Spark logs `1.0E10` and we log `10000000000.0`. Spark's `GENERATE` makes the same two. After a join, and after Spark's insert and delete, each file was listed exactly once.

Spark's `expire_snapshots` throws after a join has replaced an Iceberg table with a lost manifest. It does so after its own `CREATE OR REPLACE` too. In both cases the old snapshot is gone and the rows are right.
