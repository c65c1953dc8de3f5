# K27: reads that hang in dozens of folders block a sound one

This is open. A model found it while it [reviewed the fix of C5](bug-c5-input-disk-hangs.md#what-is-still-open).

**Cause.** A call on a dead mount keeps its thread, and there are threads for 64 top folders, or 32 neighbours.

**Options.** None was built. Only a call shows whether a folder is dead, so N dead folders that are met first take N threads, and higher limits only move the bug. Child processes or `io_uring` keep a task of the kernel for each call all the same.
To count threads by file server, from the table of mounts, would serve the likely case of one server with many mounts. It needs a test with real mounts, and links hide which mount a path is on.

**Test.** `so_do_a_hundred_folders`, in `worker/src/folder_pool.rs`, is expected to fail.

A model that reviewed this accepts it only for folders on separate servers.
