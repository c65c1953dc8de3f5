# B1012: a file that has left a table costs a restored holder those that stayed

**Found by** a model that tested the release binary. It is open.

**How it showed.** The holder of a replicated table's managed copies is backed up. One file expires, and the folder is attached again. The user's disk is then lost, and the holder comes back from the backup. Its copy of the file that stayed is the last, and is deleted at once. If no file has expired it is saved, by the fix of [B973](bug-b973-restored-holders-lose-kept-files.md).

**Cause,** from reading. The earlier version lives on under its id, cut down to the files that left. So it is no source for `Salvage::links`, and `Maintenance::reconcile_store` deletes its other files as orphans.

**The test** is `a_holder_from_a_backup_keeps_the_files_that_stayed_when_another_left`, which is expected to fail.
