# A refreshed table on the cluster: links, hidden files and vectors

A night's version keeps nearly all files of the one before. It must get them in a small part of the night's 2.8 s, and no tombstone may delete one while a table needs it.
[The plan](refresh-plan.md) chose hard links over shared names, because about 65 lines in 24 files rely on a file being named by its job. That held: tombstones, sweeps and trimming needed no new rule.

## Adoption

Every file of the new version comes from a version that the refresh pins, which is its base or a stage's result. The leader gives each a name of the refresh's own job, and asks each holder for up to 4,096 links at a time.
The holder links them, syncs the folder once, and answers as it would any confirmation. One command, `Adopt`, then commits the table with its record. So a calm adoption is one round trip, and logs nothing before the commit.

The catalog does not trust the leader's list of holders. It drops each whose present incarnation has not confirmed, and all holders of a name of another job, and then applies the usual rule for copies.

These are single runs on a busy machine, with six workers as processes of a development build, and a result of 36 MB. They show round trips and syncs, and say nothing of bandwidth. Each result equalled DuckDB's.

| From the end of the last stage to the commit | Files | Time |
|---|--:|--:|
| calm | 2,466 | 36 ms |
| one worker paused, so that its files are copied | 2,783 | 297 ms |
| one worker killed | 2,703 | 535 ms |

The manifest of 2,466 files was 1.1 MB with its record. That projects to 46 MB for the full size's 100,000 files, which was not run.

| Choice | Why |
|---|---|
| New names start at a random serial | A job can adopt twice with other files, after a new leader or a start-over. A worker keeps its `verified` mark by serial, and a sweep spares any file whose serial is in the table. |
| A verified file is not read again ([since reversed](bug-w12-a-refresh-keeps-a-rotten-copy.md)) | Reading both copies of the result is 10 GB a night at the standard size. The mark is carried over only if the new name has the inode and the time of change that the old one was verified with. |
| Damage under one name makes all files with that checksum suspect | Silent damage changes no time. The other name stayed trusted, and was confirmed again after the damage had been found. |
| A worker that cannot link copies the file locally | The plan copied from the other holder. But workers usually have the same file system, so neither would have had the new name to copy from. |
| Adoption makes its own copies for a lost holder | It could wait for the repair of the pinned version, and link that. But repairs begin only once a worker is down, and make three copies a worker each half second. |
| A file with no holder left starts a full join, once | At first the refresh waited for its stall timeout and failed, although its inputs were whole. Joining only that file's group again would need another round of stages, for a double fault in a short window. |

A holder that is away during the commit has only the old names, and deletes what would have been third copies.

## Hidden files

`Table.hidden` has the index and the files of vectors. They are a second list, and not a flag on a file, so that code which forgets them can only miss a repair, and cannot show an index as rows.
Storage goes by `all_files`. Readers, their authorization and `files_unavailable` go by `needed_files`, which leaves out the index, since its loss costs only a full join.

A manifest with hidden files has format 3. d6c88c6 ignores unknown fields and its readers ignore deletes, so it would have recovered such a table and served the struck rows.
The number is outside the checksum, and one flipped bit turns 2 into 3, which the test that flips every bit found. So the number must agree with the contents.

## Vectors

| Reader | Gets a vector by |
|---|---|
| a scan | a local read, or a ranged read from a holder. The other holder is asked too after 200 ms, so a paused one does not cost a timeout for each file. |
| a stream | a ranged, checksummed read, over one connection for each file of vectors. Fetching the whole file would cost a Spark task that reads one segment up to a megabyte. |
| an export | downloading the files of vectors with the others, and rewriting each part through the scan's own reader |

A scan reports any failure to get a vector as a failed transfer. The scheduler would take `Missing` for the loss of the scanned file, and `Unreadable` would fail the job.
So a join of a table whose vectors are lost fails only at its stall timeout, as it does if a data file is lost.

## The model check

`simulate check --refreshes` runs the real catalog against three disks that have names and inodes. Links and deletions come at any later time. Commits name every worker, with stale confirmations or none, or keep the old names.
A fault is a power cut or an old disk. A change is a second refresh, a replace, a drop, a cancel, a new epoch, or a repair with a trim.

| Faults | Changes | States | Depth |
|--:|--:|--:|--:|
| 1 | 1 | 15,941 | 29 |
| 2 | 1 | 91,238 | 30 |
| 1 | 2 | 502,651 | 36 |

In none is a needed file deleted, a committed one unsynced or under another job's name, a sound commit refused, or a useless file left without a tombstone.

| Planted bug | Caught by |
|---|---|
| the base is not pinned | submit, drop, delete |
| a stage's result is unpinned when the stage ends | submit, run, end, delete |
| a holder counts without a confirmation | submit, run, end, commit |
| a link is confirmed before the sync | `links_are_synced_before_the_commit` |

The model's workers are not the real ones, so the last bug is planted in the real store, and a test watches its system calls. The chaos run's power loss could not catch it, since that drops only bytes, and no names.
The model also leaves out the leader's `Adoption`, a start-over, and a log that goes back. Nor does it show that rows come from one base and one run of each stage, as the plan wanted: the `refresh` crate decides that, and not the catalog.

The process tests hold a refresh at its adoption by making `linkat` fail with `ENOENT`. A link that blocked would count as a stalled disk, and keep rivals from running.
