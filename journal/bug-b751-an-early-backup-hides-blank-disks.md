# B751: a backup from before the first worker hides blank disks from `recover`

**Found by** a model that tested the release binary.

**How it showed.** The coordinators were restored from a backup made just after `init`. Two workers joined with blank disks, and ten seconds later a third with its own, which had missed a `DELETE`. That stopped the cluster, as it should. But `recover` asked nothing and exited with 0, and the table had 100 rows where 50 had been left. If the third worker starts first, it asks for a choice.

**Cause,** by reading. The stale catalog has no table, so `Keepers::is_whole` is true, and the blank disks are never marked. When the epoch is disproved, nothing makes blank again the disks whose first position is of that epoch.

It is open.
