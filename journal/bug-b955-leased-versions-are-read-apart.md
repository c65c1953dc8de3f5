# B955: each leased version has its files read apart

**Found by** a model that tested the release binary. It is open, and is what [B697](bug-b697-leased-versions-filled-the-disks.md) left.

**How it showed.** A table got 30 inserts, and a reader leased each version. A worker that stored 17 MiB then read 545 MiB after its restart, and 17 MiB without the leases. A retirement also read each version apart. The guarantees say that a restarted worker reads its store once.

**Cause,** from reading. A worker confirms and verifies its copies by name, and does not see that two names are links to one file.

**Why it is open.** A name could be trusted once another name of its inode has been read. But `adopt` has a name read again on purpose, since the leader takes a recent reading of the old name for one of the new. Trusting twins there would let a commit count an older reading than promised, so readings must first be kept by inode, with their ages.

**The test** is `a_restarted_worker_reads_a_file_once_however_many_versions_name_it`, which is expected to fail.
