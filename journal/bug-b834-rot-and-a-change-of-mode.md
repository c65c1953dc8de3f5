# B834: rot passes for a rewrite after a change of mode

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** One byte changed in the image of an ext4 disk, and `chown -R` ran over its `--input`. The next `attach --replicate` exited with 0, and the table had the wrong bytes in place of its sound managed copy. Without the `chown` it was refused.

**Cause.** [B617's rule](bug-b617-rot-passed-for-a-rewrite.md) takes a later time of change for a write, and `chown`, `chmod` or a new hard link gives one. The time of modification alone would refuse `mv new old`. To tell them apart takes each file's earlier inode, which the catalog lacks.

**It is open.** `a_change_of_mode_does_not_let_rot_pass_for_a_rewrite` is expected to fail.
