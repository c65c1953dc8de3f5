# W1: `export` published a part of a table, or the bytes of a damaged copy

## How it showed

A clean-up emptied the destination's parent while an export ran, and the export published the files that came afterwards as the table. In another
export, a write of a copy that had been refused landed late, in the file that the next holder had filled. Both exited with 0.

## The cause

Bytes were checked as they came from the network, and nothing looked at the folder afterwards. The staging folder was made again if it had gone. Each
attempt at a file wrote to the same inode. The merge of small files also renumbered whichever files still existed, which hid one that was missing.

## The fix

`client/src/parts.rs` reads every file again once all are written and merged. It compares each with the catalog's size and checksum, or with those
that the merge computed, and the sum of their rows with the table's. That can take long, so right before the rename the folder is listed once more, and
must have just those files, with the same sizes and times. `Staging::publish` fails without that check, so it also covers a join with no cluster into a
Parquet folder. A partitioned result has no catalog entry for its files, so their list now carries checksums.

Each attempt at a download makes a new file, and a staging folder that has vanished is not made again.

The files of a Delta or Iceberg result do not pass through a staging folder, even on a local disk. The last section says how they are checked.

## The tests

In `cli/tests/binary/transfers.rs`: `an_export_whose_files_are_removed_or_damaged_meanwhile_leaves_nothing`,
`a_late_write_from_a_refused_copy_does_not_reach_the_export` and `a_local_result_that_is_damaged_on_the_disk_is_not_published`. Beside the staging
folder: `only_the_files_that_were_checked_are_published`.

## What it cost

An export and a local join read their result once more, eight files at a time. That was not measured. The lists that a job keeps under `_staging/`
while it runs have one more field, which 0.1 never wrote, and so has each line of a `file_list`.

## The attempt to break it

An independent review broke the fix by way of the table formats. A data file that was damaged on a local disk, or overwritten in S3 with as many bytes, was
committed to a Delta or Iceberg table with exit code 0.

That is fixed. Each data file now carries the ETag of the version that is known to have its checksum. An object store gives it at the upload. A file in a
shared folder is read back by the task that lists it, so that work is spread over the workers. Before the intent, and again before the write, any file with
another ETag is read again, and a wrong checksum fails the job with the kind `object_damaged`. The tests are
`a_table_on_a_disk_takes_no_file_that_is_damaged_there` and `a_file_that_is_overwritten_before_the_commit_is_not_published`.

A result in a shared folder is now read once more, and a task writes its index after its uploads and not beside them, which is one more round trip. Neither was
measured. A store whose listings show other ETags than its uploads would have one worker read the whole result. HDFS, Azure and Google's store were not run.
Objects in a store are not read back, so damage there that keeps the ETag goes unseen.

No existing check was loosened. The test of the late write assumed that two exports ask the same holder first, and now goes on until the damaged copy has been asked.

A second review checked that `a_late_write_from_a_refused_copy_does_not_reach_the_export` is as strict now that it repeats until the late write has struck. Every export is still compared byte for byte, and the test still fails if
the write never strikes.

A third review judged, by reading, that damage in a store which keeps the ETag is no wrong answer of the join. The guarantees assume that an ETag changes with its object's bytes, and that the copies are the store's own.
A store that breaks this could as well do so just after any reading back.
