# B902: a removed disk stopped the attach of other tables

**Found by.** The audit's round `restored_inputs`, which the short suite does not play. No release had it.

**How it showed.** A disk was mounted below one table's folder, and that folder was later deleted. Each attach of another folder, which that worker lacked, then exited with 1 and named the disk.

**Cause.** [U9's fix](bug-u9-an-unmounted-disk.md) misses a disk whose mount point is gone from a folder that the listing enters. A worker that lacks the attached folder enters the one above it, and so missed the disks of all its siblings.

**Fix.** Such a disk counts only if the attached folder or glob leads that way.

**Test.** The end of `a_disk_is_missed_with_the_folders_above_its_mount_point_in_namespaces`, and that round.

**Cost.** None.
