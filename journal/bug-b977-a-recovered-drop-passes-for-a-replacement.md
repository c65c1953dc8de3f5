# B977: a drop that an earlier release had recovered passed for a replacement

**Found by** a model that tested the release binary.

**How it showed.** Under 8c22211a, a table gets an append and is dropped. The coordinators are restored from a backup made between the two, and `recover` runs. Another append makes the table again. After the upgrade, the repeat of the first append exited with 0, though its rows were gone.

**Cause.** Each end of a version that was not among the drops was taken for a replacement, and a recovery notes only the end. The record of drops says from when it is complete, and nobody asked it.

**Fix.** An old table's list of jobs stops at an end from before that, and says that it has forgotten some. The repeat exits with 2, and says that the job has committed.

**What is left.** If `recover` runs before this release has edited an old table, the repeats of all but its last edit exit with 2 though the rows are there. None runs again.

**Cost.** The same answer for an old edit that is still in its table, if the earlier release was recovered since.

**Test.** `a_table_of_an_earlier_release_has_no_append_from_before_an_end_that_a_recovery_has_noted` in `catalog/tests/names.rs`.
