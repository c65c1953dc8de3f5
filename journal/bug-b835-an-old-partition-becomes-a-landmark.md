# B835: an old partition becomes a landmark

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** The folder of the oldest partition had a `chmod`, and the table was attached. That partition then expired while its worker was stopped. The next `attach --replicate` was refused until it had `--accept-deletions`. Before the fix of [U2](bug-u2-a-restored-disk.md) it needed no flag.

**Cause.** That fix makes a landmark of the file that arrived last, and knows a renamed folder by a time of change past its time of modification. A `chmod` leaves the same times.

**Fix.** A rename also modifies the folder above, and a `chmod` does not. A folder now counts as moved in only if its parent was modified then or later.

**Test.** `the_oldest_partition_may_expire_after_a_change_of_its_mode`.

**Cost.** One more `statx` for such a folder. The times are still those of a rename if a sibling is deleted after the `chmod`, and no later file comes to that disk. Then that partition's expiry under a stopped worker needs the flag.
