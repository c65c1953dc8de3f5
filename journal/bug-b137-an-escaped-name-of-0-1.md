# B137: a table of 0.1 and its escaped column name

A model that tested upgrades found it. Release 0.1 took the folder `ship%20day=1/` for a column `ship%20day`, and later releases read `ship day`.
After the upgrade, a repeat of that load exited with 2, "other arguments or files".

**Cause.** A load's digest covers its files' partition values. The migration computed it from the escaped names, and the client from the plain ones.

**Fix.** Decoding in the migration would miss the clusters that 48ea14f5 has migrated already. So when the digests differ, the leader
computes the digest of the job's table with plain names, and compares that. It costs one pass over the table's files.

**The column keeps its name**, which the finder also reported. To rename it was considered and not built. Statements that name `"ship%20day"` work on 0.1 and
on 48ea14f5, and would fail. The table's digest would change too, and the receipts of joins that read it rest on that. No value is wrong.
The manual now says so, and how to get the plain name.

The test is `a_load_of_0_1_from_escaped_folders_knows_its_repeat_and_keeps_its_column`, on folders that 0.1 wrote.

## A second look

The finder's script now differs only in `select "ship day"` from the old table. Release 0.1 gave that table no such column either, so it opens with exactly the columns and values that were confirmed.
To rename the column would be the upgrade's fault, and to keep it is none. Both names for one column were considered too: 0.1 could load a table that has a file's column `ship day` beside the folder's `ship%20day`.
