# B530 and B531: two more disks that were believed

A model that had not written [the landmarks](bug-b377-what-a-landmark-did-not-show.md) found both on real processes. Each time `attach --replicate --replace` exited with 0, and deleted managed copies.

| Bug | Steps | Rows | Cause |
|---|---|--:|---|
| B530 | A new disk, empty or half copied, is mounted over one of the table's subfolders. | 30 or 40 of 60 | The old disk's landmark was still there, and vouched for every path below its folder. |
| B531 | A disk is restored from a backup, and the only file on it so far is an older version. | 55 of 60 | A disk that was not recognized was believed about changes if no file had its old bytes. |

## B530: a landmark speaks only for its own mount

| Option | Verdict |
|---|---|
| Read the kernel's table of mounts | It is Linux's alone, and misses a subfolder that has become a link to a new disk. |
| The leader names the folders that had files | There may be a million. |
| Walk the landmark's folder again | It would enter folders that a glob leaves out, and those may hang. |
| Look at the mount of each folder and file that the listing meets | Chosen. It sees empty disks too. |

The worker first recognizes its landmarks, and then notes each *border* at which the listing leaves their mounts or returns to them. The leader believes nothing about a path whose nearest border leads away.
With over 4,096 borders nothing is recognized. A whole copy on a new disk needs no flag, since nothing is then missing or changed.

## B531: the guess is deleted

The exception was meant for a table that is written anew while its worker is down. But that leaves just what a restore leaves, and times of modification do not tell them apart, since a copy may or may not keep them.
So a disk that is not recognized is believed about nothing, and the special case for a worker with no landmark went with it.

## Cost

- One more `statx` for each folder of an attach with `--replicate`.
- `--accept-deletions` is needed once if a worker's latest file is replaced by a new one of that name while the worker is down. Where inodes are not stable, every rewrite needs it.

## Tests

`files_outlive_a_new_disk_that_is_mounted_or_linked_over_them_in_namespaces` and `a_backup_does_not_replace_a_file_though_it_has_no_other`. Both failed before the fix.
