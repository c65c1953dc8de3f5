# B831: a replicated attach forgot a missing disk

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** A disk below `--input` was not mounted. It had files of a plain table, and none of a replicated one. The nightly `attach --replicate` exited with 0, and the plain table's attach after it did too, with 2,000 of 3,000 rows and no warning. New files of the replicated table on such a disk were left out in the same way.

**Cause.** [U9's record of disks](bug-u9-an-unmounted-disk.md) made an exception for a table with managed copies, whose landmarks were to judge. They judge only files that the table already had. And the commit then took the disk off the record.

**Fix.** The exception is gone. Only `--accept-input` or `--accept-deletions` lets an attach forget a disk.

**Test.** `a_replicated_table_misses_a_disk_that_had_none_of_its_files_in_namespaces`. `files_outlive_a_bound_folder_that_is_not_mounted_again_in_namespaces` now meets this refusal first, and then has the disk forgotten to reach that of the landmarks.

**Cost.** A replaced disk needs its flag once for a replicated table too, even if it has every file.
