# B103: foreign disks outvoted nodes that had never stopped

**Found by** a model that tested the core.

**How it showed.** Two of three coordinators returned with the disks of an earlier cluster at the same addresses. With one such worker of five, no quorum formed. With two of three, the remaining coordinator set its live log aside, and the earlier cluster's tables were served.

**Cause.** Once the workers named two clusters, `Evidence::cluster` went by the majority of the disks, and `is_disowned` by the majority of the witnesses. A running process counted no more than a disk.

**Fix.** If a coordinator and a stable worker of just one cluster have run on, that cluster is meant, and it is not disowned. Its log must still be backed like any other.
Workers that all name one cluster still decide first, so the restored disks of the right cluster win over a coordinator that runs on after an `init` by mistake.

**Limit.** If every coordinator has restarted, only disks are left, and their majority decides as before.

**Cost.** None. **Tests.** `foreign_disks_do_not_outvote_a_coordinator_and_a_worker_that_have_run_on`. The model check has running nodes and foreign disks in every combination, and runs the new rule.
