# B1010: after `recover`, an earlier release's append is refused as a repeat

**Found by** a model that tested the release binary. It is open.

**How it showed.** 8c22211a appends to a table twice, and the cluster is upgraded. The first append's repeat exits with 0. The coordinators are then lost or restored from a backup, and `recover` runs. The repeat now exits with 2 though its rows are in the table. It says that the job has committed, and names another `--job-id` as the way to a new job, which would double the rows. It was foreseen as what [B977](bug-b977-a-recovered-drop-passes-for-a-replacement.md) left. From a backup it is a regression by that fix.

**Cause,** from reading. An earlier release's manifest names only its last job. A backup knows the others, but `Catalog::withdraw` marks the record of drops as incomplete up to the recovery, so `lineage_of` distrusts ends that the backup had seen itself.

**The test** is `an_append_of_8c22211a_is_repeated_after_a_recovery`, which is expected to fail.
