# B618: one owner spoke for all

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** Each file lay on two workers, and the user deleted one of each pair. One worker retired with exit code 0. The next attach had 6,000 of 8,000 rows, and deleted the last copies. The same happened under `--accept-input` when the last worker with a file got a new disk.

**Cause.** A file left the table if *any* owner had deleted it. And a retirement took its worker off the owners, so that even a rule of all owners would have been met.

**Fix.** A file leaves only on every owner's word. One that is down may give it later. One that retires or has another disk never can, so the owners that have no copy of their own by then lose their say (`TableCommand::OwnerLeaves`). A recovery does the same if the manifest names an owner that has retired. Those that still have one keep it, so their later expiry needs no flag. A file with no managed copy has nothing to keep, and still leaves on one owner's word.

The other way was to take a worker off the owners as soon as it lacks a file that another has. Then the outcome depends on whether a deletion or a lost disk is noticed first.

**Test.** `a_former_owner_does_not_speak_for_one_that_has_retired`, `a_former_owner_does_not_speak_for_one_that_retired_before_a_recovery`, `a_former_owner_does_not_speak_for_one_that_has_a_new_disk`, and for the other side `files_expire_with_no_flag_after_one_of_their_owners_has_retired`.

**Cost.** One new command in the log. A file that expires while one of its owners is down stays, with a warning, until that owner returns. If that owner retires first, the file is kept for good, as a lone owner's always was. The rule would have refused the first expiry after any worker missed an attach, so [B633](bug-b633-a-late-owner-had-no-landmark.md) had to be fixed with it.
