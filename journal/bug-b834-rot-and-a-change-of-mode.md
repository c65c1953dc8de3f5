# B834: rot passes for a rewrite after a change of mode

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** One byte changed in the image of an ext4 disk, and `chown -R` ran over its `--input`. The next `attach --replicate` exited with 0, and the table had the wrong bytes in place of its sound managed copy. Without the `chown` it was refused.

**Cause.** [B617's rule](bug-b617-rot-passed-for-a-rewrite.md) takes a later time of change for a write, and `chown`, `chmod` or a new hard link gives one. The time of modification alone would refuse `mv new old`. To tell them apart takes each file's earlier inode, which the catalog lacks.

**Fix.** The catalog and the manifest keep a *write mark* of each of the user's copies: a hash of its inode, time of birth, size and time of modification. Other bytes under a known mark are damage, under whatever path, so rot does not pass for a new file after a move either. The time of birth is in it because ext4 reuses an inode at once, and some writers give every file the same time.

A copy that a search has found, or that an earlier release attached, has no mark until the next attach. It counts as written only if it has another size, or was made or modified after the landmarks.

**Test.** `a_change_of_mode_does_not_let_rot_pass_for_a_rewrite`, `rot_passes_for_no_new_file_when_its_file_is_moved_after_a_recovery`, and the simulator's `NIGHT_SEEDS`.

**Cost.** About 12 bytes of the catalog and 30 of the manifest for each copy, by arithmetic. A write in place that keeps the size and puts the time of modification back now needs `--accept-deletions`. Rot in a file that was also `touch`ed still passes for a write, and only [the net](a-net-under-the-attach.md) keeps its rows.
