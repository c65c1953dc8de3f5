# B750: `recover` takes an ephemeral worker for the lost stable one whose address it has

**Found by** a model that tested the release binary.

**How it showed.** Stable workers were lost with the coordinators' disks, and ephemeral workers with empty disks came up at their addresses. `recover` asked nothing and exited with 0. With two of three workers so replaced, a table had 100 rows where a confirmed `DELETE` had left 50. With one, the cluster forgot the stable worker, and an attach exited with 0 with 200 of 300 rows. With nobody at those addresses, or with stable workers on blank disks, it asks for a choice.

**Cause,** by reading. `is_blank` in `worker/src/blank.rs` is false for any worker that is not stable, and a store's listing has no tenure. So the recovery counts the empty disk as looked at, although the manifests name its address as a stable worker's. The leader would refuse such a worker, but its roster is empty.

**Fix.** A listing says whether its worker is ephemeral. If a manifest or a worker's list has that address as a stable worker's, `recover` asks about it as about a blank disk.

**What is left.** Once the operator has given up that disk, the address stays the ephemeral worker's, so later attaches no longer wait for the lost worker's `--input`.

**Cost.** One field in a message. An address that was retired, and then reused by an ephemeral worker, is asked about if some list from before is still on a disk.

**Test.** The case `an_ephemeral_worker_does_not_pass_for_the_lost_one_whose_address_it_has`.
