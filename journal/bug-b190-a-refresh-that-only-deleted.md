# B190: a Delta table was refused after a refresh that only deleted rows

**Found** by a model that tested the fix of [B148](bug-b148-a-join-revives-a-refreshs-mark.md), which caused it. No release had it.
Release 48ea14f5 refreshed a table by deleting one row, and the log was cleaned. The next refresh demanded `--replace`.

**Cause.** With no recorded id and no log, only a data file of the last refresh proved that the table had not been replaced. Such a refresh writes none.

**Fix.** A replacement inherits no file, so any file that is as old as that refresh proves as much. The receipts outlive the log, and give each job's version and folder.
A later job's file does not count, since it may have been appended to the replacement.

**Not chosen.** The refresh's deletion vector would be proof too, but a refresh that removes whole files writes none.

**Cost.** In this case a refresh reads the receipts twice more.

**Test.** `a_refresh_follows_one_that_only_deleted_though_the_tables_history_is_gone` in `cli/tests/binary/table_upkeep.rs`.
