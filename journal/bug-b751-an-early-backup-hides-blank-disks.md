# B751: a backup from before the first worker hides blank disks from `recover`

**Found by** a model that tested the release binary.

**How it showed.** The coordinators were restored from a backup made just after `init`. Two workers joined with blank disks, and ten seconds later a third with its own, which had missed a `DELETE`. That stopped the cluster, as it should. But `recover` asked nothing and exited with 0, and the table had 100 rows where 50 had been left. If the third worker starts first, it asks for a choice.

**Cause,** by reading. The stale catalog has no table, so `Keepers::is_whole` is true, and the blank disks are never marked. When the epoch is disproved, nothing makes blank again the disks whose first position is of that epoch.

**Fix.** When a disk stops being blank, its mark is renamed for the quorum's epoch. `recover` counts a disk as blank if it was filled in or after the epoch whose catalog has proved to be old.
To have the worker mark itself again when it hears of that would miss one that is down just then.

That fix held only while the epoch was known. If those coordinators were lost too, or restarted before the worker arrived, the disk was trusted again.
[B841's rule](bug-b841-a-restart-hides-a-restored-catalog.md) has replaced it: the mark now names a gap, which the disks record themselves.

**Cost.** One more empty file in a worker's `--data`, which an earlier release ignores, and two fields in messages.

**Test.** The case `a_backup_from_before_the_first_worker_does_not_hide_blank_disks`.
