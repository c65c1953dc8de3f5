# B623: a shared input counted as two copies

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** Three workers had one `--input`, as those of `lazyjoin local` do. `attach --replicate` copied nothing and reported `two_workers`. One deleted file made the table unreadable.

**Cause.** Each worker that listed a file counted as a copy.

**Fix.** Copies with the same inode number and time of birth are one. All of those workers are owners, and one of them, in turn, is the holder. A later search would have credited the others again, and a trim would then have deleted the managed copy. So a worker that has another's landmark, by inode, shares its disk, and is neither credited nor left as a second holder. That also mends a recovered table, and one from an earlier release.

To compare `HOSTNAME:PATH` would miss NFS and bound folders. Device numbers differ between the clients of one server.

**Test.** `workers_that_share_an_input_are_one_copy_even_after_a_scrub_and_a_recovery`.

**Cost.** Such a table now takes its size again under `--data`. Clones of one disk image count as one disk. An attach without `--replicate` still counts workers, since it promises no copy.
