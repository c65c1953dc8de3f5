# Workers that shared a store deleted its only copies

## How it showed

Three workers had folders of their own, but `store` in each was a link to one folder. A load committed with "two of every file, on different machines". Twelve seconds later the folder held none of its files.

## What caused it

Each worker listed and confirmed the one file as its own copy, so the catalog had three, and the third was trimmed. Only `--data` itself was locked, and only once, at the start.
So a `--data` that was removed and made again could be taken by a second worker too. By reading, the same holds for one `--data` on NFS, where the lock of a folder does not reach other machines.

## The fix

A worker locks `--data`, its `store` and the stamp of its format, which is a plain file (`worker/data_lock.rs`). It does not start if another process holds one of them. It looks again every second, and before it stores, confirms or trims a copy,
and takes a lock anew if its path has come to name something else. While another process holds one, it does none of those things, and after some seconds it exits with 1.

Locks may not reach the other worker. So on any file system but ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs, or if a second lock is not refused, each process also keeps a token in `store/.lazyjoin-claim` (`worker/claim.rs`).
A token that it finds at its start is that of an earlier process. Any later one counts as another's lock for three seconds, and is overwritten. A rival goes on writing its own, so one of the two exits, or both do.

## The tests

`a_worker_does_not_start_on_the_store_of_another` and `running_workers_that_come_to_share_a_store_delete_nothing_from_it`. `workers_that_share_a_store_without_locks_are_found_out` makes every lock succeed.
No NFS server was tried: a link to the stamp stands for it.

## What it cost

Three files are opened every second, and for each copy that is stored. On those other file systems the store has one more small file, and a worker whose store is put back from a backup while it runs stores nothing for three seconds.

## The attempt to break it

An independent review added the claim, since the first fix did nothing where locks do not work. It found no ordinary use that the locks refuse. It restarted workers 24 times during joins, at once after SIGKILL or SIGTERM,
put a backup in place of a running worker's folder, swapped the folders of two running workers, and started on the folders of 659d62f. The fix changed no existing test.
With every lock made to succeed, the first fix let a copy be deleted. With the claim, the same restarts and swaps stopped no worker, and three workers on one store all exited before a load could commit.

A second review ran four workers whose `--data` was a tmpfs, a bind mount, an overlay, and a folder with a tmpfs for its store. Only the last had a claim. Each in turn was killed and then backed up, restored, wiped, or given a copy of the
folder with the claim. All 16 restarts worked, a load and an export followed each, and no worker reported a rival. Nothing was changed.
