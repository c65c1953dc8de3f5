# B44: a repeat confirmed what was not there

**Found by** a model that tested tables in stores. Two repeats exited with 0 that should have exited with 2.

**Another list.** `list:tuesday.json` passed for `list:monday.json`, because the client had put `JOB#left` in the argument's place.
The request now keeps what was typed, and [names the listing's version](input-versions.md) beside it.

**An unchanged refresh whose table was deleted.** It has no receipt, so the search skipped it, and the other check left every table in a store to the search.
The summary now keeps the table's identity, and the search asks for that table. The version's number alone would not do, since a table that is made again reaches the same numbers.
Jobs of 48ea14f5 have no identity, and are checked by the version alone.

**Cost.** The repeat of an unchanged refresh reads the table's metadata once.

**Tests.** `a_job_id_is_bound_to_the_names_of_its_lists`, in `cli/tests/binary/input_versions.rs`, and `a_repeat_of_an_unchanged_refresh_is_refused_once_its_table_is_restored_or_gone`, in `earlier_runs.rs`.

A model that tried to break the fix restored the table from an older backup. The repeat of an `unchanged` refresh then reported 30 rows of a table with 10, in 2 of 2 runs, since a restored table keeps its identity. Delta shows it only once another commit has reused the version's number.

## A restored table

The summary now also keeps the id of the refresh that had written the rows, and the search demands that job's commit. A backup from before it lacks that, whatever has reused the version's number.
In Delta the receipt shows it, and outlives a clean-up. In Iceberg the snapshot, a receipt or the property of the last refresh does. If none is there and snapshots have expired, a restore cannot be told from an expiry, and the repeat exits with 3.
To compare the files of the reported version was rejected, since a cleaned log no longer has that version. Stored jobs lack the id, so in Delta they need a receipt with their number of rows.

**Cost.** One more pass over a Delta log's `txn` actions for each such repeat. The test above now restores both formats, before and after another commit.
