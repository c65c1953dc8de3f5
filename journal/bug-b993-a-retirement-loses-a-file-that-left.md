# B993: a retirement gives up a file that has left, while its version has a reader

**Found by.** A model that tested the release binary.

**How it shows.** A file leaves a replicated table while a reader has leased the replaced version. The user puts it back on two workers, and the worker with its managed copy retires with exit code 0. Once the lease ends, the table of the files that left has no copy of it, so `export` of that table fails.

**Cause.** Until it is cut down, the replaced version is still searched, and counts on the user's copies. The cut keeps only managed ones.

**It is open.**
