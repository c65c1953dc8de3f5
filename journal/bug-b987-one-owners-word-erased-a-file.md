# B987: accepted deletions spoke for another owner

**Found by.** A model that tried to break [the net](a-net-under-the-attach.md) on real processes.

**How it showed.** A file had been moved from one worker to another, which then lost its input. An attach with `--accept-input` for the second and `--accept-deletions` for the first erased it, with exit code 0.

**Cause.** The flag counted for a file if it named any owner, both in the choice of the table's files and in the net.

**Fix.** It is that owner's word alone, and the net gives up a deleted file only if all owners are named.

**Test.** `accepted_deletions_do_not_speak_for_another_owner`.

**Cost.** To erase a file that had two owners at once, name both.
