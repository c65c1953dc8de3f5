# B833: a mount point that went with its parent was not missed

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** A disk was mounted at `scans/site=b/disk`. The worker came back without it and without `site=b`, as a new container does that lacks a volume. The attach exited with 0, no warning and 9,000 of 10,000 rows.

**Cause.** A removed mount point was looked for only by the listing of its parent.

**Fix.** Each listed folder looks for the next name on the way to each recorded disk below it.

**Test.** `a_disk_is_missed_with_the_folders_above_its_mount_point_in_namespaces`.

**Cost.** One `lstat` for each recorded disk in each folder above it.
