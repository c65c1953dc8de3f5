# B128: three mishaps around an Iceberg commit

**Found by** a model that tested stores, as five leads from reading. The tests are in `cli/tests/binary/table_logs.rs`, and the first three failed before.

**An upgrade to version 3 after the intent.** The catalog refuses a snapshot with no row ids for good, but none of the commit's requirements had failed, so it was sent again and again.
It now counts as a lost race, and the job makes a new intent. The test is `a_join_commits_to_a_catalogs_table_that_is_upgraded_to_version_3_after_its_intent`. Its catalog imitates the refusal, since pyiceberg writes no version 3.

**A catalog's properties for a new table were dropped,** so files went to the default folder in spite of `write.data.path`. The job now keeps those of the staged table, obeys that one, and commits them all.
The test is `a_new_table_keeps_the_properties_that_its_catalog_gives_it`.

**Two crashes before a folder's first hint** left two metadata files and no hint. That looks like a catalog's table, and is refused. The second commit now writes the hint first, which costs it a few requests.
The test is `a_folder_gets_its_first_hint_before_its_second_commit`. A folder that is already so needs its latest number put in `metadata/version-hint.text`.

## Two leads that are no bugs

**A 409 for the first write of the probe** was thought to make the store look as if it ignored conditions. We wrote a fix, but its test passed without it: `object_store` sends that write again.
The fix is gone, and `a_conflict_on_the_first_write_of_a_probe_does_not_condemn_the_store` stays.

**A refresh that cannot read the record it replaces deletes every hidden file,** even a running refresh's. That loses nothing, since the files are deleted only after its commit.
We held a refresh at its commit, damaged the table's record, and let another commit. The held one's record was deleted, and it exited with 1, whether it was full or incremental. The table and its next refresh were right.

## What the models that tested tables had left untried

The first five were run once for this entry, and showed no bug.

| Lead | Result |
|---|---|
| Injected 409s and 412s | 24 appends to Delta and Iceberg met 71, of which 43 followed a write that was stored. All exited with 0, and each row is there once. |
| Kept objects on a full disk | Four refreshes kept nothing, and were right. |
| More odd keys | 14 names were read rightly, and one with a tab was refused by name. |
| Streaming reads | Spark's `readStream` got each row of three appends once, in both formats. |
| A checkpoint in parts, a cleaned log and column mapping | Three appends followed Spark's checkpoint in two parts. Spark and a join read all rows. |
| Azure, Google's store and HDFS | `./test-stores` passes. HDFS had [B132](bug-b132-a-replaced-hdfs-file.md) and [B140](bug-b140-a-dead-data-node.md). |
| `--layout`, and plain folders as results | `writing.rs` and `standalone.rs` cover them. The first had [B92](bug-b92-a-repeat-lists-deleted-files.md). |
| Equality deletes, identity columns, pyiceberg and catalogs | The trials in `testbed/trials/lake/` cover them. |

Their other leads have entries of their own: [Spark's replacement and its removal of orphans](bug-b124-a-refresh-after-sparks-replace.md), [a check of a `CHAR`](bug-b33-rules-unlike-spark.md#two-more-forms), and [partitions with no zone](bug-k14-rules-in-utc.md).
