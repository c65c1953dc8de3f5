# B993: a retirement gives up a file that has left, while its version has a reader

**Found by.** A model that tested the release binary.

**How it showed.** A file leaves a replicated table while a reader has leased the replaced version. The user puts it back on two workers, and the worker with its managed copy retires with exit code 0. Once the lease ends, the table of the files that left has no copy of it, so `export` of that table fails.

**Cause.** Until it is cut down, the replaced version is still searched, and counts on the user's copies. The cut keeps only managed ones.

**Fix.** A file that is leaving counts on no copy of the user's. `Tables::lasting_holders` gives only its managed ones, and repairs, trims and retirements all ask that. We did not take the user's copies out of its holders, since the readers for which the cut waits may need them, and a repair may copy from them.

**Test.** `a_retirement_moves_a_file_that_has_left_though_the_user_has_put_it_back`.

**Cost.** Such a file gets its second managed copy at the commit, and not at the cut.
