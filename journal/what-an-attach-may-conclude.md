# What an attach may conclude

## The problem

`attach --replicate` deleted the last copies of files with exit code 0 in six ways, after three rounds of added rules. Each time it had taken the absence of an objection for the user's word.

## The rules

| To conclude that | It takes | Bugs |
|---|---|---|
| a file was deleted | the word of every owner, each from the very folder that had it | [B618](bug-b618-one-owner-spoke-for-all.md), [B620](bug-b620-a-folder-with-brackets.md), [U2](bug-u2-a-restored-disk.md) |
| a file was written | another size, inode or time of modification, on a recognized disk | [B617](bug-b617-rot-passed-for-a-rewrite.md), [B619](bug-b619-a-new-disk-reused-a-name.md) |
| a listing is whole | every disk that earlier attaches met, and a name for each file that is left out | [B621](bug-b621-a-swapped-disk.md), [U9](bug-u9-an-unmounted-disk.md), [U8](bug-u8-side-files-with-rows.md) |
| a copy counts | an inode of its own, and for a commit or a retirement a reading from the disk | [B623](bug-b623-a-shared-input-counted-twice.md), [B624](bug-b624-retire-trusted-the-page-cache.md), [U5](bug-u5-managed-copies-were-not-read-back.md) |
| a copy is gone or found | an answer about that very path | [B626](bug-b626-a-stray-file-hid-a-deletion.md) |

## Options

| Question | Option | Verdict |
|---|---|---|
| What shows a write? | The worker's own records of stamps | They lack small files and other file systems, and an upgrade or a wiped `--data` loses them. |
| | A stamp for each copy in the catalog | Exact, but it grows every snapshot and manifest, and tables of earlier releases have none. |
| | The landmark's time of change, as a watermark | Chosen at first, since it is stored already. [B834](bug-b834-rot-and-a-change-of-mode.md) replaced it by the stamps. |
| | That, and always the time of modification | `mv new old` keeps that time, and is ordinary. It is demanded only where all files are new. |
| Is a replaced folder believed? | If it was deleted, and not moved away | To tell needs an open descriptor, which blocks `umount`, or inotify. And a restore begins with either. |
| | Never about a missing file | Chosen. The guide promised no more. |
| How are copies found later? | Ask each worker about every path | A scrub of 1,000 workers and 100,000 files would send about 6 GB from the leader, by arithmetic. |
| | List to nominate, and ask about the paths | Chosen. A failed listing costs only time. |

## The check

`attach_nights` runs seeded nights on real processes. A user adds, moves, rewrites and deletes files, and no attach may fail. A disk rots, rolls back or is swapped, and the table's bytes may not change. At the end the catalog's holders must be the disks'. It is not in the simulator, whose disks have no inodes and no times: the rules rest on what a real file system does to those.

What no rule can see is caught by [a net](a-net-under-the-attach.md), which came later with a check in the simulator.

## A wrong guess

"Every owner's word" looked like a change of `any` to `all`. But a retirement removes an owner, which makes `all` true again. And `all` gave each late owner, which has no landmark, a veto over ordinary expiry.
