# B606: `recover` brought back a table that was dropped 20,000 replacements ago

**Found by** an independent review by a model. A worker was down during a drop, and during 20,000 replacements of other tables. It returned with the manifest, `status` asked for `recover`, and the table was back.

**Cause.** Nodes remember the ends of the latest 20,000 versions, and each append or printed `SELECT` ends one. A manifest with no record against it was believed.

**Fix.** A drop also leaves an *ending*: every version of this name up to this point of the log is gone. There is one for each name, and none for a replacement or a temporary table, so traffic does not wear them out.
An ending carries its time. So once there are 10,000, a recovery knows which manifests may be older than its records, and asks about those that the catalog lacks, or that too few workers keep. A version is left out too if the present one continues it, or has replaced it within one epoch of the quorum. Any other whose replacement is forgotten comes back as `NAME.VERSION`, or as a question.

Two first designs would have lost tables. Orders of commits go back when a whole cluster is restored, so an old ending would have covered a new table. Endings therefore count by the quorum's epoch, which the lineage stores. And a user may reuse the name of a table that a partial recovery has missed, and drop that. The missed table then only loses its name.

An ending takes none of a full disk's spare records, so a drop on full disks may leave none. It is then remembered for 20,000 versions, as before. The catalog hands the ending on once there is room. [An earlier release's drops](bug-b910-an-old-drop-is-forgotten.md) have a rule of their own.

**Cost.** A stored fact, and one more file and sync on each witness of a drop.

**Test.** `a_table_stays_dropped_once_the_records_of_its_versions_are_forgotten` in `end-to-end/tests/binary/lineage.rs`, and `client/recovery/histories.rs`, whose worker keeps three records.
