# B1015: a worker that arrives during `recover` does not disprove an early backup

**Found by** a model that tested the release binary. It is open.

**How it showed.** Coordinators come back from a backup made before the first worker, two workers join with blank disks, and the coordinators are lost again. The third worker has its own disk, which has missed a `DELETE`. It arrives just after `recover` has formed the quorum. The command asks nothing and exits with 0, and the table has 100 rows where 50 had been left. A second `recover` calls the cluster healthy. It was foreseen as what [B841](bug-b841-a-restart-hides-a-restored-catalog.md) left. Coordinators whose syncs took 150 ms kept the window open for over half a second.

**Cause,** from reading. The new leader knows no gap until the recovery has recalled it, so it welcomes the worker. That overwrites the position which was the proof, before `recover` lists the disk.

**The test** is `blank_disks_are_asked_about_if_the_late_worker_arrives_during_a_recovery`, which is expected to fail.
