# B377 to B380: what a landmark did not show

A model that had not written [the landmarks](bug-b373-a-half-restored-disk.md) tried them on real processes. In each case `attach --replicate --replace` exited with 0 and deleted managed copies.
The rule before landmarks had refused the first three, since the owner listed under half of its files.

| Bug | Steps | Rows | Cause | Fix |
|---|---|--:|---|---|
| B377 | A folder is bound below the table from the same device, as a container's volume is. It is not mounted at the next start. | 10 of 60 | One landmark stood for the device, and lay outside that folder. | One for each mount. |
| B378 | An old file gets a `chmod`. The worker returns on an image that lacks the newer files, and the `chmod` is run again. | 20 of 60 | The file that changed last was the only landmark. | The file that was made last is one too. |
| B379 | Files are copied to a second worker, which finds them, and the first retires. The second returns on an image from before the copies. | 30 of 50 | Its landmark was older than the files that it was believed about. | A worker loses its landmarks when it becomes an owner between attaches. |
| B380 | A file is kept with `--accept-input`. A restore then puts an older version under its name. | 55 of 60 | B375's rule asked only owners, and the file had none. | Other bytes need an owner's word, or `--accept-deletions`. |

The deletion of the later files stood for the image in these runs, since that leaves the same inodes.

## Options

For B378, the time of birth alone misses a file that is rewritten in place, and to demand an equal time of change would refuse an expiry after any `chmod` and restart.
For B379, a mark on each file would refuse less, but the manifest would need it too. A worker with no landmark was believed about every changed file, so it now counts as one disk that is not recognized.

## A rollback under a running worker

A worker recognizes a deleted landmark by the id of its mount. Kernels before 6.8 give that id to the next mount again, so an image that was swapped in would pass. That was found by reading, and not run, since the kernel at hand was newer.
A deletion changes the folder above the file. So the memory now counts only if some folder on the way has changed since the landmark did. That also exposes a rollback in place, until something is written there.

## Cost

- One more `statx` for each file, and at most two landmarks for each mount.
- These are refused once: a deletion or a rewrite on a worker that has found further files since the last attach, and new bytes under the name of a file whose owners are gone.

## Tests

`files_outlive_a_bound_folder_that_is_not_mounted_again_in_namespaces`, `an_image_does_not_pass_for_the_disk_because_an_old_file_was_changed_on_both`, `an_image_from_before_a_worker_was_given_some_files_does_not_show_their_deletion`,
the end of `a_backup_does_not_replace_a_file_that_was_written_again_after_it`, and the worker's `a_disk_that_is_rolled_back_under_its_worker_is_not_recognized`.
