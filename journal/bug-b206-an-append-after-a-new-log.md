# B206: an append fails after its table's log was made again

A model that tested the latest fixes found it, in 2 of 2 runs. The commit before those fixes does not have it. An `--append` from an attached name into its own folder exits with 1 once the Delta log has been made again with fewer versions.

Since B167's fix a table is known by its folder, so the old table's version becomes the base of the write. `intend` then takes the shorter log for a deletion, for appends too.

**The fix.** An append removes nothing, so it no longer asks what it has read of the table. See [B167](bug-b167-a-version-number-is-reused.md).
The test is `a_new_log_keeps_out_no_append_and_no_join_that_has_read_all_its_files`.
