# B136: after an early start on a backup of 0.1, `recover` chose a replaced version

A model that tested upgrades found it. Coordinators started on a backup of release 0.1 about 13 s before their workers. `recover` then exited with 0, and gave a table's name to its replaced version. It held if all nodes started together.

**Cause.** The migration gives each table epoch 1, and the leader writes its manifest. A real manifest of 0.1 has epoch 0, so a commit that came after the backup lost in the recovery's plan.

**Fix.** Among the versions of one name, a migrated one now counts as older than any manifest of 0.1 (`CommitOrder::among_versions`). An earlier version is not in that contest, since the migration records it as dropped.
A commit after the upgrade still beats both. A migrated version is known by its epoch and by its request, which has no token. So the manifests that 48ea14f5 has already written are ranked rightly too.

**Rejected.** To give migrated tables epoch 0 would miss those manifests. It would also let a table's old manifest, which has no request, beat its new one, and the recovery would forget the job's id.

**Cost.** None in time or formats. If a worker still has a manifest that 0.1 replaced over 20,000 drops before the upgrade, that version now takes the name after a loss of the catalog. The other is kept as `NAME.VERSION`.

**Test.** `a_replacement_by_0_1_is_offered_before_a_migrated_backup_but_after_a_later_commit`, in `upgrading.rs`.
