# B148: a plain join let a refresh overwrite the Iceberg table that Spark had replaced

**Found by** a model that tested [the fix of B124](bug-b124-a-refresh-after-sparks-replace.md). After a refresh, Spark's `CREATE OR REPLACE` and a join with `--append` or `--replace`, a refresh with no `--replace` exited with 0, and their rows were gone.

**Cause.** Any snapshot of ours on the main branch made the refresh's mark count. And `--replace` removed the mark only if it counted, which was a regression.

**Fix.** Only the snapshot of a job that replaces the table makes it count, and every such job that is no refresh removes the mark, in Delta too (`iceberg/write/lineage.rs`).
Demanding the last refresh's own snapshot would have refused a table that was rolled back by one night.
The branch is followed [through earlier metadata files](bug-b149-a-refresh-is-refused-after-ordinary-writes.md), so an expiry no longer hides a replacement while the table lists the file that shows it.

**Test.** `a_join_into_a_replaced_iceberg_table_does_not_let_a_refresh_overwrite_it` in `cli/tests/binary/table_upkeep.rs`.

## Once the history is gone

That fix believed the mark unless it saw a replacement, so the loss came back once the earlier metadata files were gone too. Delta made the same mistake for a refresh by 48ea14f5, which recorded no table id, once the log was cleaned.

**Fix.** The mark now needs proof. Where the history ends before the refresh, any of these gives it:

- The oldest snapshot names the refresh's as its parent. Spark's expiry leaves that id.
- The table still names a file that the last refresh wrote. A replacement inherits none.
- It names a file with that refresh's sequence number, which Spark's compaction passes on. A refresh records the number in a second property, [with the table's UUID](bug-b192-a-refresh-erases-a-copied-definition.md).

Our first version lacked the third. With Spark 4.1.4 and one earlier metadata file kept, it refused a table after a compaction, a rewrite of the manifests and an expiry, which some tables get every night.
Now that case goes on, as do three inserts and an `INSERT OVERWRITE`, and a replacement with a later insert exits with 2.

**Not chosen.** Spark's replacement resets the main branch's retention settings, so an unused one could carry a second mark. But pyiceberg resets them in every commit, and they belong to the table's owner.
A tag would keep the refresh's snapshot from expiring, but not the snapshots that link it to the present one.

**Cost.** In that case a refresh reads the table's list of files twice more. If others have rewritten all those files and the history is gone, [one refresh needs `--replace`](bug-b149-a-refresh-is-refused-after-ordinary-writes.md#what-is-left).

**Tests.** `a_replacement_is_noticed_though_the_tables_history_is_gone` and `an_earlier_releases_delta_table_is_told_from_its_replacement_though_the_history_is_gone` failed before.
`appends_and_a_compaction_are_no_replacement_though_the_tables_history_is_gone` guards the other side. The tests' imitation of Spark's replacement had reused the refresh's own files, and now has others, as Spark's does.
