# B750: `recover` takes an ephemeral worker for the lost stable one whose address it has

**Found by** a model that tested the release binary.

**How it showed.** Stable workers were lost with the coordinators' disks, and ephemeral workers with empty disks came up at their addresses. `recover` asked nothing and exited with 0. With two of three workers so replaced, a table had 100 rows where a confirmed `DELETE` had left 50. With one, the cluster forgot the stable worker, and an attach exited with 0 with 200 of 300 rows. With nobody at those addresses, or with stable workers on blank disks, it asks for a choice.

**Cause,** by reading. `is_blank` in `worker/src/blank.rs` is false for any worker that is not stable, and a store's listing has no tenure. So the recovery counts the empty disk as looked at, although the manifests name its address as a stable worker's. The leader would refuse such a worker, but its roster is empty.

It is open.
