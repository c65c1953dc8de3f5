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
