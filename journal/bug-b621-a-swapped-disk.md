# B621: a swapped disk passed for a deletion

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A newly formatted disk was mounted at a running worker's `--input`, under the same device number. An attach with `--min-copies 1` exited with 0 and 6,000 of 8,000 rows.

**Cause.** The worker knew its folder by device and inode, and the top folder of every ext4 disk is inode 2. So it reported that this very folder had been emptied, which erases the input's history.

**Fix.** The worker and the landmarks now share one notion of a folder (`worker/place.rs`): its inode, its time of birth and the id of its mount. A new disk that already has a file is caught by [U9's record of disks](bug-u9-an-unmounted-disk.md).

**Test.** `a_disk_that_is_swapped_under_its_worker_is_no_deletion_in_namespaces`.

**Cost.** Four more calls of `statx` in each look at `--input`, twice a second.
