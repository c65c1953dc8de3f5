# B830: expired files of a shared input stayed for good

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** Four workers shared one `--input`. One retired, and the user deleted 8 of 12 files. The next `attach --replicate` exited with 0, a warning and 7,000 rows for 4,000. `--accept-deletions` changed nothing. A file that was rewritten instead failed the attach. No release had this.

**Cause.** Two fixes met. [B623](bug-b623-a-shared-input-counted-twice.md) made only one of the sharers a file's holder. [B618](bug-b618-one-owner-spoke-for-all.md) took the say from every owner that is no holder when another retires. So the retired worker's files had no owner left.

**Fix.** An owner keeps its say if it has a landmark of the one that retires, since its word comes from the very same disk.

**Test.** `files_of_a_shared_input_expire_after_the_worker_that_scanned_them_has_retired`.

**Cost.** Clones of one disk image count as one disk here too, while their latest file is the image's. A file that is deleted on one clone leaves the table if the other clone's worker retires before the next attach.
