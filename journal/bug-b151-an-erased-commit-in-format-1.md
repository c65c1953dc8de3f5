# B151: an erased commit in an Iceberg table of format version 1 was never reported

**Found by** a model that tested [the fix of K1](bug-k1-a-writer-with-no-condition.md). Spark's metadata file landed over a join's, and the next join gave no warning.

**Cause.** The report rested on sequence numbers, which that version lacks.

**Options.** A record with no number can be judged by reading every metadata file back to the first. That fails beyond 100 versions, and is slow after each expiry.

**Fix.** The record has the number of the metadata file in which the commit was seen. If the table's file of that number now lacks the snapshot, it was overwritten. An expiry writes a new file, so it gives no false report.

**Cost.** One read of a metadata file for each of the last 16 commits whose snapshot is gone. The report ends when that file is deleted or no longer listed.

**Test.** `an_erased_iceberg_commit_is_reported_in_format_version_1` in `cli/tests/binary/table_upkeep.rs`. It also has an expiry, of which nothing may be reported.
