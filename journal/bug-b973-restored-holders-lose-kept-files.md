# B973: restored holders had their last copies deleted

**Found by** a model that tested the release binary.

**How it showed.** Both holders of a file came back from a backup that had it. One row was inserted since the backup. The leader deleted both restored copies, and the table could not be read any more. If the coordinators were restored too, `recover` exited with 1 and called the file missing.

**Cause.** Each commit gives the files that it keeps new names. The restored disks had the bytes under the name of a version that had ended. Such a folder was deleted without a look at what the present version lacked, and a recovery matched copies only by name.

**Fix.** A copy is known by its length and checksum. When a worker lists its store, it links each file of an ended version that a table needs and that no other worker has shown. The copy then counts as any found one does, once it is read.
Until then that folder is not deleted. `recover` counts such a file as short and not as missing, and keeps its folder out of the leftovers.

To link every such file, and not only last copies, would have each worker that missed an edit read its old copies only to have them trimmed.

**What is left.** `recover` does not read such a file, and the table can be read only a moment after the command has ended. A backup from over 20,000 versions ago is neither searched nor deleted.

**Cost.** A returning worker deletes its garbage only after it has listed its store, if any table has kept files. A last copy on a disk that is too full for a link keeps its whole old folder.

**Tests.** `holders_from_a_backup_keep_the_files_that_an_edit_has_renamed` and `a_recovery_finds_the_files_that_an_edit_has_renamed_on_holders_from_a_backup` in `cases_recovery.py`.
