# Second copies of attached files

## The problem

A join goes round a slow or lost worker by scanning another copy of its files, and nothing made such copies. With one, a slow worker cost 1.8 times, and a stopped one failed the job.

## How the catalog names a managed copy

| Option | Verdict |
|---|---|
| Load the files | Two more copies, where one is needed, and all of them again each night. |
| A second location for each file, with holders of its own | Every scan, lookup, sieve, reader and gateway would have to choose a location for each holder. |
| A hidden file for each copy | Repair would come free, but its rule would see one holder where there are two, and every user of `all_files` would meet files that count twice. |
| The worker is one more holder of the same path | Chosen. |

A managed copy is an ordinary stored file whose serial is a hash of the path and the checksum. A worker that is asked for a path looks for that serial first, under any job.
So the scheduler, the client and the refresh did not change at all, and the scrub, the listing of stores, tombstones and `recover` treat the copy as they treat any segment.
The catalog only notes which holders are managed, for repair and trimming. The manifest names none, since a listing finds them.

## The attach waits for the copies

Committing first and leaving the rest to repair needs no new code. But exit code 0 would then promise nothing, and on the next night the old version's tombstone could delete the copies before the new version had linked them.
So each worker links what it has of the replaced version, as a refresh does, and only the rest is copied.

On four workers with links of 16 Mbit/s, 56.7 MB in 84 files took 9.1 s and 58.3 MB of traffic. The links' limit is 7.1 s. The next attach took 0.4 s and copied nothing.

## A file that no worker lists

This is the part that could lose data. A replicated table lets its owner retire, since two managed copies are enough. The next night's attach then finds the file under no `--input`, and would leave it out and delete both copies.
But a file that the user has deleted must go. So the catalog remembers each file's *owners*, and a file goes only if one of them has answered without it. Otherwise it stays, with a warning.

Owners are kept apart from holders on purpose. The first design used the holders. A deleted file's worker stops being a holder within half a minute, so that file would have stayed for ever.

`--accept-input` makes the worker no owner, and keeps the files. The other reading, that they were deleted on purpose, is just as likely. But keeping too much can be undone by an attach without the flag.

## What testing found

| Found by | Fault | Fix |
|---|---|---|
| the first end-to-end test of a recovery | `recover` called a table broken whose files had only managed copies. | It counts and reads them. |
| simulator seed 70000268 | A file changed between its listing and its copy. The attach waited out its stall timeout, and then blamed the racks. | The owners list their files again. |
| simulator seed 70000192 | A file's last holder stayed listed though its copy was gone, in case the user put it back. Repair asked it for the file twice a second for ever. | It is struck like any other, and the regular listing looks for files that have no holder. |

## What is left

- A managed copy counts at the commit once it was checksummed as it arrived, and synced. Unlike a result, it is not read back. The scrub reads it later.
- After a recovery, repair begins before the managed copies have been read, and makes some that are then trimmed.
- An owner is known only by its address. That [lost files](bug-b365-a-new-disk-is-taken-for-a-deletion.md), so it must now [show that it has the same disk](bug-b373-a-half-restored-disk.md).
- A file that has lost all owners can leave the table only through an attach without `--replicate`.
