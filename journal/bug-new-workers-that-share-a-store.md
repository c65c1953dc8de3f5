# Workers that shared a store deleted its only copies

## How it showed

Three workers had folders of their own, but `store` in each was a link to one folder. A load committed with "two of every file, on different machines". Twelve seconds later the folder held none of its files.

## What caused it

Each worker listed and confirmed the one file as its own copy, so the catalog had three, and the third was trimmed. Only `--data` itself was locked, and only once, at the start.
So a `--data` that was removed and made again could be taken by a second worker too. By reading, the same holds for one `--data` on NFS, where the lock of a folder does not reach other machines.

## The fix

A worker locks `--data`, its `store` and the stamp of its format, which is a plain file (`worker/data_lock.rs`). It does not start if another process holds one of them. It looks again every second, and before it stores, confirms or trims a copy,
and takes a lock anew if its path has come to name something else. While another process holds one, it does none of those things, and after some seconds it exits with 1.

## The tests

`a_worker_does_not_start_on_the_store_of_another` and `running_workers_that_come_to_share_a_store_delete_nothing_from_it`. No NFS server was tried: a link to the stamp stands for it.

## What it cost

Three files are opened every second, and for each copy that is stored. A shared file system with no locks at all is still not noticed.

## The attempt to break it

Not yet made.
