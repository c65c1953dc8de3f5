# A full refresh erased a table that a plain join had committed meanwhile

**Found by** a model that tested tables in stores. It delayed the reads of a full `--refresh` with no `--replace`, and let a plain join create or replace the same table.
Both exited with 0, and only the refresh's rows were left, in three of three cases in Delta and two of three in Iceberg. No order of the two jobs gives that.

**Cause.** Only `Buckets::prepare` asked whether a refresh had made the table. At its commit a full refresh counted as a `--replace`, and of two of those the later one wins.
Delta had a second mistake: `Author::parse` took every mode but `Append` for a replacement, so a `--replace` also won over a creation with no flag.

**Fix.** `check_refreshable` is now asked both at the start and of the version that an intent follows. The commit is conditional on that version, so the answer still holds when it lands.
Only the mode `Overwrite` counts as a replacement. Release 0.1 wrote that mode too.

We considered making every other commit conflict with a refresh. That would fail one of two overlapping refreshes, which is safe today, so we did not.

**The other checks that only the start made.** A new table's folder is the subject of [another entry](bug-b31-two-tables-in-one-folder.md).
An Iceberg job that found no table, and then meets one, skipped the checks that the folder is not a catalog's and that its version hint can be kept right. It now makes both.
The probe of conditional writes is about the store and not the table, so it is still made once.

**Cost.** No request is added, unless an Iceberg table appeared meanwhile.

**Test.** `a_full_refresh_or_a_replace_erases_no_table_that_it_had_no_right_to` in `cli/tests/binary/commit_safety.rs`.
