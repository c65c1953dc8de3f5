# B970: a file that was moved to its managed copy's worker is dropped

**Found by** a model that tested the release binary.

**How it shows.** A file of a replicated table is copied to the worker that has its managed copy, `scrub` runs, and the first copy is deleted. That worker then retires, or loses its `--input`. The next `attach --replicate --replace` exits with 0, leaves the file out and deletes its last copies. Moved to any other worker, the file is kept.

**The cause.** `TableSearch` does not look for a file on a worker that is already among its holders, and a managed copy makes one. So that worker never becomes an owner, and the first owner speaks alone, as in [B618](bug-b618-one-owner-spoke-for-all.md).

**The fix.** A search asks whether the worker is known to have had the user's copy, and no longer whether it is a holder. The same mistake kept a worker with only managed copies from being searched when it connects.

**The test** is `a_file_outlives_the_worker_to_which_it_was_moved_though_that_had_its_managed_copy`.

**The cost** is a listing of the table's folder when such a worker connects.
