# B153: blobs with no bound cost a merged file all its statistics

**Found by** a model that tested [the fix of K17](bug-k17-readers-that-lose-rows.md). A few of 40,000 blobs began with 64 bytes of 0xFF. A Delta table with an identity column refused the join after all its work, with a false reason. It was a regression.

**Cause.** Such a chunk states no statistics. When a merge copied its row group, the file lost the totals of every column, and the identity's mark needs its bounds.

**Options.** Decoding the row group was already done where it fits, but it need not fit. A longer bound has no limit. A count of 0 nulls would be false, and readers would skip rows by it.

**Fix.** Totals are kept for each leaf apart. An unknown one counts no values, which no leaf of a file with rows can do, so no stored form changes. Delta's log, Iceberg's manifests and the list of files leave it out.
A merge no longer decodes a row group for the sake of its statistics.

**Cost.** That column has no count of nulls in such a file.

**Test.** `blobs_with_no_bound_cost_a_merged_file_only_their_own_statistics` in `cli/tests/binary/table_upkeep.rs`.
