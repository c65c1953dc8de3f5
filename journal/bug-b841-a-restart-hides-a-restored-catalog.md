# B841: a restart hides that the coordinators came back from an early backup

**This bug is open.** It was found by a model that tested the release binary, and a build from before the fix of [B751](bug-b751-an-early-backup-hides-blank-disks.md) has it too.

**How it shows.** The coordinators are restored from a backup made before the first worker joined, and two workers start with blank disks. The coordinators are then restarted. A third worker arrives with
its own disk, which has missed a `DELETE`. The guarantees say that it stops the cluster until `recover` has run. Instead the cluster serves on with no table, and `status` has no warning. A `recover` then asks nothing and
exits with 0, and the table has 100 rows where 50 had been left. Without the restart the cluster stops, and `recover` asks about the blank disks.

**The cause,** by reading. `Quorum::bootstrap_disproved_by` holds a worker's position only against the founding of the present epoch. The restart founds another, for which the two new workers vouch, and that the
epoch before it was unverified is forgotten. A fix must keep such a founding across epochs, which changes what coordinators store.

**The test** is `a_late_worker_stops_a_restored_cluster_that_has_restarted_since` in `cases_recovery.py`, which is expected to fail.
