# B989: a trim deleted the copies of a file that had left

**Found by.** A model that tried to break [the net](a-net-under-the-attach.md) on real processes.

**How it showed.** While the replaced version waited for a lease, the user put an expired file back on two workers. Its managed copy was trimmed as a third, and the table of the files that left could not be read.

**Cause.** The whole version still counts the user's copies, and the cut one does not.

**Fix.** No replicated version is trimmed once it has lost its name.

**Test.** Only the finder's script was run. The project has no test of it yet.

**Cost.** A leased version keeps its surplus copies until the lease ends.
