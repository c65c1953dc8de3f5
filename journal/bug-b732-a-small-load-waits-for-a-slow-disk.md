# B732: a load of a few files waited for one slow disk

**Found by** a model that tested the release binary.

**How it showed.** One of three disks did 0.2 MB/s. A load of 22 MB in two files had not ended after 40 s. The same rows in 24 files took 7 s.

**Cause.** An upload was overdue only once three others had ended, and a load of one or two files may never have so many.

**Fix.** A load of under eight files judges by one upload. If none has ended after a second, a file's second copy begins beside its first, so that each is the measure of the other.
At first every load did so. On a starved machine, one of 1,600 files then used 445 pairs of workers where 400 are allowed, probably because too many workers were passed over.

**Test.** The case `a_load_of_two_files_does_not_wait_for_one_slow_disk`.

**Cost.** A small load may have twice as many uploads open. A file whose two first workers are both slow still waits for them.
