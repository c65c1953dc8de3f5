# A commit was reported because it could be seen, though it was not synced

This bug has no number. An independent review found it by reading, and showed it with a preloaded library that makes one folder's syncs fail.

## How it showed

A join into a local Delta or Iceberg table exited with 0, although every sync of the log's folder since its commit had failed. So did a repeat of its `--job-id`.
So did a join whose data files lay in a new folder, although the folder above that could never be synced.
A join into a plain folder rightly exited with 3, but its repeat exited with 0 and synced nothing. A loss of power could then have undone a confirmed commit, against promise P35. No power was cut.

## What caused it

A commit is a link or a rename, followed by a sync of its folder. If the writer failed or died between the two, the next try read the commit and took that for proof.

## The fix

Whoever finds a commit in a local or shared folder syncs that folder, and those above it, before reporting it. That covers Delta's log, Iceberg's metadata, the list of a job with `--layout`, and a plain folder.
The folders above those of the data files are synced before the intent to commit. Other stores show only what is durable.

## The tests

`a_repeat_reports_a_folder_as_committed_only_once_it_is_synced` and `a_commit_that_shows_in_a_local_table_is_reported_only_once_it_is_synced`, in `cli/tests/binary/exit_codes.rs`.
So is `files_are_not_committed_while_the_name_of_their_folder_cannot_be_synced`. No test covers `--layout`.

## What it cost

A commit to a table in a folder makes a few more syncs for each level of its path, and for each partition folder that has others in it, which was not measured. A join whose folder cannot be synced no longer succeeds. No format or message has changed.

## The attempt to break it

An independent review ran joins into a plain folder, a Delta table and an Iceberg table below a folder that can be entered but not opened. All three committed.
On a read-only mount all three were read as inputs, and a repeat of the `--job-id` succeeded for Delta and Iceberg. For the plain folder it exited with 1, as it does on 07827db.

No network file system was tried. By reading, a first write already had to sync folders on the same file system, and the new syncs stop at its edge. No existing check was weakened.
