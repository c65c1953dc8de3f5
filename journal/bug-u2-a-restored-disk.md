# U2: a restored disk deleted the last copies of newer rows

**Found by.** The first two were suspected in B373, and shown by an independent review by a model. A model that tried to break B530's fix found the third.

**How it showed.** Three forms, each with exit code 0. A backup in which every file differs replaced the newer rows. An image from just before a folder of older files was renamed into the table dropped that folder. And a folder that was moved away under a running worker, and got one older file back, left 5 of 60 rows.

**Cause.** [B373](bug-b373-a-half-restored-disk.md) called the second form impossible to see, because the moved files keep all their times. The others were taken for a table that is written anew.

**Fix.** - A rename does leave a sign: the folder's time of change moves past its time of modification, which a new or deleted file never causes. So the file that *arrived* last is a third landmark.
- A folder that was replaced shows no deletion. That deletes a special case.
- Where all files are new, other bytes count as written only if their time of modification is after the last attach's landmark. A backup that keeps times has an earlier one. After a restart, [B531](bug-b530-a-new-disk-below-the-table.md) already refused it.

**Test.** `an_image_from_before_a_folder_was_moved_in_does_not_show_its_deletion`, `a_backup_in_which_every_file_differs_replaces_none_though_the_worker_has_run_on` and `a_folder_that_is_replaced_under_its_worker_shows_no_deletion`. The last replaces a test which demanded no flag for the very steps of the third form.

**Cost.** A folder that is removed and written anew with fewer files needs `--accept-deletions`, as one with new names always did. One more `statx` for each level of each folder.

**What no rule sees.** A backup that is copied over a running worker's files with fresh times is a rewrite. So is a deletion after a rollback in place that is then written to. The table then has the older rows. We looked for a sign in the bytes, since such a file often equals one that has left within the week. But so does a file that its user changes back, and to refuse that would fail ordinary nights. [The net](a-net-under-the-attach.md) keeps the newer rows of both forms readable. `left_files` shows that for the first, and the simulator's `NIGHT_SEEDS` for both. `a_backup_that_is_copied_over_a_running_workers_file_changes_no_row` is expected to fail.
