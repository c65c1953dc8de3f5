# B1035: rot passes for a rewrite after a copy that keeps its times

**Found by.** A model that tested the release binary.

**How it shows.** A bit flips in a file of a replicated table. The user moves the file to another disk and back, with its size and time of modification. The next attach exits with 0 and the table has the wrong value, even if `scrub` had found the damage. [The net](a-net-under-the-attach.md) keeps the sound file for seven days.

**Cause.** [A write mark](bug-b834-rot-and-a-change-of-mode.md) is one hash with the inode in it, and any other mark passes for a write. A hash of only the size and the time would show this, but would refuse writers that give every file the same time.

**It is open.** `rot_passes_for_no_rewrite_when_its_file_is_copied_back_with_its_times` is expected to fail.
