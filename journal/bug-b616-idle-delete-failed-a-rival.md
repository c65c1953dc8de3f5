# B616: a `DELETE` of no row failed a rival `UPDATE`

**Found by** an independent review by a model. The `UPDATE` exited with 1 in 10 of 10 races with a `DELETE` that matched nothing.

**Cause.** A statement that changes nothing commits a version all the same, and the check compared versions.

**Fix.** The [lineage](lineage.md) names the earliest version since which no row has changed, and a job expects that. The idle statement still commits, so that its id is in the manifest. Its version must have the same files in the same order, since a rewrite names files by position. So the first edit of a table that has an empty file, which it leaves out, still counts as a change.

**Cost.** None.

**Test.** `a_job_that_reads_its_own_table_commits_only_onto_the_rows_that_it_has_read`, and the case `a_delete_of_no_row_does_not_fail_a_rival_update`.
