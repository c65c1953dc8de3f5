# B124: a refresh overwrote the table that Spark's `CREATE OR REPLACE` had made

**Found by** a model that tested the formats, as a lead. With Spark 4.1.4 it showed in both Delta and Iceberg: `--refresh` with no `--replace` exited with 0, and Spark's rows were gone.

**Cause.** A refresh marks its table with a `txn` action or a property. Spark's replacement keeps both.

**Options.** Refusing after any foreign change would break the promise that `DELETE` or `OPTIMIZE` only makes the next refresh full. Reading the operations in Delta's history would forget the replacement once the log is cleaned,
so a nightly job would be refused for a month and then erase the table. A property of our own would do, but setting one fails concurrent writers.

**Fix.** In Delta, Spark gives the replaced table a new id. A refresh now records a hash of the id in a second `txn`, and the mark counts only while that matches. For a refresh by an earlier release, the id is read at the version of that refresh, if the log still has it.
In Iceberg the UUID stays, but the main branch begins anew. The mark does not count if that branch is empty, or goes back to a first snapshot without passing one of ours.

**Limits.** `INSERT OVERWRITE` changes rows and not the table, so the next refresh is full, as documented.

**Later.** These checks let [too much](bug-b148-a-join-revives-a-refreshs-mark.md) and [too little](bug-b149-a-refresh-is-refused-after-ordinary-writes.md) through, and now read the table's history.

**Cost.** One more search of the log's `txn` actions.

**Tests.** `a_refresh_does_not_overwrite_a_delta_table_that_spark_has_replaced`, and its twin for Iceberg, in `cli/tests/binary/table_upkeep.rs`. With Spark, both refreshes now exit with 2.

## Spark's removal of orphans loses nothing

The same model saw `remove_orphan_files(prefix_listing => true)` empty both `_lazyjoin/` folders. We repeated it with Spark. The next refresh was full, said why, and Spark read the right rows.
The index and the record only save work. Whose table it is, and which job ids have committed, is in the table's properties.
The records of commits only serve to report one that [a rival has erased](bug-k1-a-writer-with-no-condition.md). That report is lost if no job looks in the three days that Spark waits by default.
No file can be safe from both: the removal spares only what the metadata names, and the metadata is what the rival overwrites.
The test is `a_removal_of_orphans_that_takes_the_hidden_folders_loses_no_row_and_no_job_id`, which passed before too.
