# B836: a staged partition passes for damage

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** A partition was written to a staging folder before one attach, and renamed over the live one after it. Its file had the same name and size. The next `attach --replicate` called it damaged, until it had `--accept-deletions`. Before the fix of [B617](bug-b617-rot-passed-for-a-rewrite.md) it needed no flag.

**Cause.** A file keeps its times when its folder is renamed, and the catalog lacks the earlier file's inode. [B834](bug-b834-rot-and-a-change-of-mode.md) is the other side of that.

**Fix.** B834's write marks. The staged file is another inode, so it counts as written. The refusal remains for one attach where the copy has no mark yet, as after an upgrade.

**Test.** `a_partition_may_be_replaced_by_a_staged_one_of_the_same_size`.

**Cost.** That of B834.
