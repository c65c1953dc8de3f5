# U5: managed copies were not read back

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A bit of a managed copy was wrong on its disk from the moment that it landed. The attach exited with 0, and without the owner the table was unreadable.

**Cause.** A managed copy counted once it was synced.

**Fix.** Once all copies are there, each worker reads its new ones from the disk. A bad one is made again, and a worker that has spoilt a file twice gets no third try. A first version read each copy as it landed. That overlaps with the copying, but missed damage that came a moment later.

**Test.** `no_attach_commits_a_managed_copy_that_is_bad_on_its_disk`.

**Cost.** One reading of each new copy, after the last has landed. A link to a copy that the worker's process has already read costs none.
