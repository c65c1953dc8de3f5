# B148: a plain join let a refresh overwrite the Iceberg table that Spark had replaced

**Found by** a model that tested [the fix of B124](bug-b124-a-refresh-after-sparks-replace.md). After a refresh, Spark's `CREATE OR REPLACE` and a join with `--append` or `--replace`, a refresh with no `--replace` exited with 0, and their rows were gone.

**Cause.** Any snapshot of ours on the main branch made the refresh's mark count. And `--replace` removed the mark only if it counted, which was a regression.

**Fix.** Only the snapshot of a job that replaces the table makes it count, and every such job that is no refresh removes the mark, in Delta too (`iceberg/write/lineage.rs`).
Demanding the last refresh's own snapshot would have refused a table that was rolled back by one night.
The branch is followed [through earlier metadata files](bug-b149-a-refresh-is-refused-after-ordinary-writes.md), so an expiry no longer hides a replacement while the table lists the file that shows it.

**Limit.** Once those files are gone too, a replaced table that was written again looks like one that got an `INSERT OVERWRITE`, and is refreshed in full.

**Test.** `a_join_into_a_replaced_iceberg_table_does_not_let_a_refresh_overwrite_it` in `cli/tests/binary/table_upkeep.rs`.
`a_replacement_is_noticed_though_the_tables_history_is_gone` is expected to fail.
