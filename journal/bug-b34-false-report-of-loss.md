# An Iceberg commit whose snapshot had expired was reported as lost

**Found by** a model that tested tables in stores. Spark expired the snapshots of a table of version 1 and upgraded it. The next join warned that an earlier job's rows were lost, and advised running it again.

**Cause.** `has_every_snapshot` compared the number of snapshots with the last sequence number. Snapshots of version 1 take no number, so their expiry left no gap.
The search for an earlier run, and the choice of files to delete, relied on the same function.

**Fix.** It now also demands that every snapshot has a number, and that its parent is there. Counting only the numbered ones would not do, since all the others may have expired.
Some writers erase the id of an expired parent, so a snapshot with no parent must show by its totals that it inherited no files.

**Cost.** In a table that had snapshots in version 1, an erased commit is not reported, as in any table of that version.

**Test.** `an_iceberg_snapshot_that_expired_before_an_upgrade_is_not_called_lost` in `cli/tests/binary/writing.rs`.

## After a table is replaced

A model that tested this fix had Spark replace a table of version 1 by one of version 2, and then expire its snapshots. The one that is left has number 1, no parent and no inherited files,
so the table looks whole, and the false report came back. The control, with no expiry, held.

It proposed to record each commit's sequence number, but the records that exist have none. Instead, before a commit is called lost, we look for it in the earlier metadata files that the table lists.
An overwritten commit is in none of them. This costs reads only while a loss is suspected.
The test is `an_iceberg_snapshot_that_expired_after_its_table_was_replaced_is_not_called_lost`.

If those files had been deleted too, the false report remained. Records now [have the sequence number](bug-k1-a-writer-with-no-condition.md#iceberg-now-reports-it-after-an-expiry), and a commit of version 1 has [the number of its file](bug-b151-an-erased-commit-in-format-1.md).
A record of an earlier release counts only if every metadata file back to the first can be read. So its loss goes unreported in a table of over 100 versions. The same test now also deletes the first file.
Both tests here pretend that a commit was of version 1, so they now strip the number from its record too.
