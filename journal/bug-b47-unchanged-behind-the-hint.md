# B47: after a crash before Iceberg's hint, `unchanged` confirmed rows that readers could not see

**Found by** a model that tested tables in stores.

**How it showed.** A refresh was killed between its metadata file and its version hint. The rerun said `unchanged`, and pyiceberg read the night before. After a first night, every rerun failed with "the table was dropped while it was read".

**The cause.** Whoever reports a commit first *secures* it: it syncs the folder, writes the hint, and records the commit against writers that could erase it. `unchanged` reports the commit of another job, and did none of that.
And a refresh listed its own table as it would an input, which is recognized by its hint.

**The fix.** Every refresh secures the table as it finds it, before any work, in Iceberg and in Delta. So no later step needs to know how it will end. It lists its table as the destination that it is, so a dry run works with no hint, and still writes none.

**A wrong guess.** The finder read that Delta's log was left unsynced too. A test on 48ea14f5 showed that it is synced, by the probe that every job writes there. What Delta lacked was the record of the commit.

**The cost** of a night is one conditional PUT, and for an Iceberg folder six HEADs and a look at the hint.

**The tests** are the two that begin with `an_unchanged_refresh_` in `cli/tests/binary/refresh_stamps.rs`, and the `mishaps` histories, which kill a refresh after each kind of file that its commit writes. All fail on 48ea14f5.
`a_refresh_reports_a_local_table_as_unchanged_only_once_it_is_synced` guards the sync.
