# B951: commits that change no row fail an `UPDATE`

**Found by** a model that tested the release binary. It is what [B616](bug-b616-idle-delete-failed-a-rival.md) left.

**How it showed.** A feed appended no row, once a second or more often. An `UPDATE` of a table with 365 partitions, which takes 10 s alone, exited with 1 in three of three runs: "other jobs kept replacing its table before it could commit". Its stall timeout was 15 s.
It takes a recut that is slower than the gap between the feed's commits.

**Cause,** from reading. `Editing::resume` keeps the work of a rewrite only if its base is the very same version, though an idle commit keeps the files and their order. So each such commit cancels the recuts and counts as an overtaking. An edit holds no turn while it recuts.

**Fix.** The condition is gone. A rewrite passes `check_expectation` before it resumes, and that holds only while the table has the same rows in the same files, so its marks and new vectors are still right.

**Test.** `an_update_commits_beside_inserts_of_no_row`.

**Cost.** None measured. A batch of marks that is under way may find an old vector gone under its former name, and is then asked again.
