# B910: `recover` brought back a table that an earlier release had dropped

**Found by** the model that fixed [B606](bug-b606-dropped-table-returned.md), as what that fix left.

**How it showed.** A worker is away while 8c22211a drops a table, and during the upgrade and 20,000 later replacements. It returns with the manifest, and `recover` brings the table back unasked.

**Cause.** That release left only a record of the version, and those are soon displaced. Nothing said that they may have been.

**Fix.** Once the workers have 10,000 such records, a manifest with no lineage is a question if the cluster shows no sign of having looked after it. That alone would ask about every old table that has lost a keeper.
So the first leader after an upgrade has the workers record which old versions are still tables. Any drop of those leaves an ending, and they are never asked about for their age.

To make endings of the old drops was the other way. But the catalog has not kept their names, and the worker may have an earlier version than the one that was dropped.

**What is left.** A drop that only full disks have witnessed gets its ending once they have room. If the coordinators are lost before that, it is still remembered only for 20,000 versions.

**Cost.** One stored fact, and one empty file on each worker for each of up to 10,000 old tables.

**Tests.** `a_table_that_8c22211a_dropped_is_asked_about_once_later_versions_have_displaced_that_record` in `upgrading.rs`, and `an_earlier_releases_table_is_a_question_only_if_that_release_may_have_dropped_it`.
