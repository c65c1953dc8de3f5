# B125: a stray file or a stale hint made a Delta table unusable

**Found by** a model that tested the connectors, as leads. Another found the lost checkpoint again, as B135. We changed the log of a table that Spark had written. Spark read it rightly each time.

| Change | Before | Now |
|---|---|---|
| The checkpoint that `_last_checkpoint` names lacks a part, or is gone | reads and appends exit with 2 | right |
| `NEXT.json.tmp` | the same | right |
| `NEXT.json#1`, or entries in a subfolder | right | right |
| `NEXT.crc` with no commit | exit 2, version missing | the same |

**Cause.** We took any name that begins with 20 digits for a version. The kernel fails if it finds no whole checkpoint at or after the hint.

**Fix.** `delta/listing.rs` knows the names of commits, checkpoints and checksums, and ignores the rest. The kernel is not shown the hint, and takes the newest whole checkpoint.
That is safe only with the check of [B123](bug-b123-a-log-without-its-start.md). Our search for empty commits now also goes back to a whole checkpoint.

A checksum with no commit stays an error on purpose. It shows that a commit was lost, and readers would believe it of the next commit of that number.

**Cost.** The kernel searches backwards for a checkpoint, 1,000 versions to a listing, and reads its schema from its footer. It saves the read of the hint. Neither was timed.

**Tests.** `a_stray_file_in_a_delta_log_is_no_version` and `a_hint_at_a_checkpoint_that_is_not_whole_is_ignored` in `cli/tests/binary/table_upkeep.rs`.
Three cases of `hostile_tables.rs` expected a huge hint to be refused. The second test replaces them, and demands that such a table is read.
