# B988: rot passed for a rewrite on another worker

**Found by.** A model that tried to break [the net](a-net-under-the-attach.md) on real processes.

**How it showed.** A file with a flipped bit was moved to another worker with its times, and the attach took it. The net had the sound one.

**Cause.** [A write mark](bug-b834-rot-and-a-change-of-mode.md) has the inode, so it says nothing of a copy. A file that had left all its owners was taken as written.

**Fix.** It must also have another size, or have been modified since the last attach.

**Test.** `rot_passes_for_no_rewrite_on_the_worker_to_which_its_file_is_moved`.

**Cost.** A file that was staged before the last attach, has the old size and replaces one on another worker needs `--accept-deletions`. The simulator's nights now allow that refusal. A copy of rot with fresh times still passes, and only the net keeps its rows.
