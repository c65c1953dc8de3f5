# B373 to B376: a half-restored disk was believed

## The problem

[B365's fix](bug-b365-a-new-disk-is-taken-for-a-deletion.md) believed an owner that still listed half of its paths. That guessed wrongly both ways.
A new disk with five of six files restored lost the sixth, with its managed copies and with exit code 0. And a worker whose only file expired failed the nightly attach.

## Options

| What identifies the disk | Verdict |
|---|---|
| A marker file under `--input` | A worker never writes there, and a restore would bring it back. |
| The device number or the file system's id | The first changes at a reboot, and an image keeps the second. |
| The folder's inode and time of birth | An old image keeps both, and lacks the latest files. So does a folder that is emptied and filled again. It also misses disks that are mounted below it. |
| A list of inodes in the worker's `--data` | It grows with the files, and a full disk would fail the next night's expiry. |
| The process that listed the file | Exact, but every restart would fail the next expiry. |
| The inode and time of birth of the latest file, for each file system | Chosen, and called a *landmark*. |

Expiry deletes the oldest files, so the landmark outlives it, and any restart or reboot. A restore gives the file another inode, and an image that lacks some file lacks the latest too.
A first version compared only the inode, so after a `chmod` an old file stood for an image that lacked the newer ones. Its time of change must not have gone back either.
The catalog and the manifest keep one for each owner and file system, so it outlasts a recovery and a wiped `--data`.

The user may delete the latest file too. So a worker remembers the landmarks that its process has seen, each with its folder's inode and the id of its mount, and the leader has it look for them when its session begins.
Such a memory is not enough if every file is new and some have their old paths and bytes, since that is a restore into the same folder.
If the folder itself is new, under the same mount, the worker is believed only when old paths have new bytes and none has its old ones, as after an export that begins by removing it. `attach/owners.rs` has the table.

Everything else is refused. `--accept-input` keeps the files, and the new `--accept-deletions` drops them. The earlier remedy for that, an attach without `--replicate`, copied everything again and dropped the files that had no owner.

## What an attempt to break the earlier fixes found

A model that had written none of B312 to B315 and B365 to B369 tried them on real processes.

| Bug | Steps | Outcome, with exit code 0 | Fix |
|---|---|---|---|
| B374 | A file has lost its owner, and the folder is then named as `scans/**/*.parquet`, as B311's message advises. | 8,000 of 12,000 rows, and the managed copies deleted | Earlier files are inherited if the new folder or glob would take their paths. The two names had been compared as text. |
| B375 | A disk is restored in full, from a backup that has an older version of one file. | The older rows replaced the newer, and their copies | A changed file is refused if its disk is not recognized and other files there have their old bytes. |
| B376 | Rows lie beside Parquet in `report.ods`, `report_2027.xlsm` or `state.tab`. | Left out, against B312's rule for spreadsheets | Six more extensions are forms for rows. |

B375's rule cannot doubt a disk on which every file has changed, since that is also a table which is written anew while the cluster is stopped.

These held:

| Fix | Trials |
|---|---|
| B314 | An Iceberg input made again under a second name: with no cluster, in a refresh, on the right side, and in four statements. No row was erased. |
| B315 | Foreign disks on every worker and on one coordinator of three, or four of five. The cluster waited, and `recover` and `init` changed nothing. |
| B369 | The file put back in a deeper folder, outside its partition, under another spelling of its partition, under both names, and moved between workers. |
| The landmarks | A disk mounted below the folder was replaced, written to, half restored, put back and unmounted. A worker's only file expired on five nights, three of them after a restart of every node. |

Rows in `shipping_manifest.csv`, `product_metadata.jsonl` or `report.txt` are still left out, since B312's rule takes those names for side files.

## B368's window

A recovered catalog knows no managed copy until its worker has listed and read it. The first fix waited only for the workers that were doing so at that moment.
A restored version is now marked, and `--allow-absent-workers` gives up none of its files until every stable worker's store has been searched under the present leader. Later versions have no mark.

## Cost

- An attach with `--replicate` looks up each file once more.
- These are refused once, though the user did delete: the latest file while its worker was down, the whole folder unless it is written anew under its old names, and any file of a version from before landmarks.
- On a mount whose inodes are not stable, as some of FUSE's, every deletion may need the flag.

## What no rule can see

A file system that is rolled back in place, under a running worker and with no new mount, has had its latest files deleted by its user.
A folder of older files that is renamed into the table keeps their times. An image from just before that has the landmark and lacks them, as it would after their deletion.

## Tests

`files_outlive_a_disk_that_is_restored_in_part`, `a_disk_that_returns_without_its_latest_file_may_be_an_old_image`, `old_files_expire_with_no_flag_whatever_their_share_and_whatever_has_restarted` and
`a_file_whose_managed_copies_are_on_workers_that_a_recovery_missed_is_not_left_out`. B365's three tests pass unchanged.
B374 has `files_with_no_owner_stay_when_their_folder_is_named_in_another_way`, and B375 `a_backup_does_not_replace_a_file_that_was_written_again_after_it`.

## A test that missed a moment

`old_files_expire_with_no_flag…` once waited in vain for the owner to hold one file fewer. In eight of twelve runs the owner gets that file's second managed copy, and so is a holder again within moments. The test now takes that copy as the same proof.
