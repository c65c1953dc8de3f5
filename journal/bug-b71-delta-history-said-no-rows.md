# B71: Delta's history said that no rows were written

**Found by** a model that tested the Spark plugin, in plain use.

**How it showed.** After an insert of 100 rows, `DESCRIBE HISTORY` had `numOutputRows = 0` and the size of an empty file. That file was left in the table's folder.

**Cause.** The plugin first has Delta write no rows, to settle the schema and the save mode. The metrics of that write were committed. The empty file was to be named by turning statistics off in a second session,
but Delta reads that setting from the active session.

**Fix.** The transaction's three metrics are set from lazyjoin's files, and the second session is active during the empty write. It costs one delete.

**Test.** `test_the_history_counts_what_was_written_and_no_other_file_is_left`.
