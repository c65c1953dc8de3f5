# B989: a trim deleted the copies of a file that had left

**Found by.** A model that tried to break [the net](a-net-under-the-attach.md) on real processes.

**How it showed.** While the replaced version waited for a lease, the user put an expired file back on two workers. Its managed copy was trimmed as a third, and the table of the files that left could not be read.

**Cause.** The whole version still counts the user's copies, and the cut one does not.

**Fix.** The first fix began no trim of a replicated version that had lost its name. That left retirements ([B993](bug-b993-a-retirement-loses-a-file-that-left.md)), and a trim that was under way at the commit. B993's rule has replaced it: the catalog denies a trim that would retain the user's copy of a file that is leaving.

**Test.** `no_trim_takes_a_file_that_has_left_though_the_user_has_put_it_back`.

**Cost.** None beyond that of B993.
