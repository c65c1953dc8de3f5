# B103: foreign disks outvoted nodes that had never stopped

**Found by** a model that tested the core.

**How it showed.** Two of three coordinators returned with the disks of an earlier cluster at the same addresses. With one such worker of five, no quorum formed. With two of three, the remaining coordinator set its live log aside, and the earlier cluster's tables were served.

**Cause.** Once the workers named two clusters, `Evidence::cluster` went by the majority of the disks, and `is_disowned` by the majority of the witnesses. A running process counted no more than a disk.

**A fix that was undone.** If a coordinator and a stable worker of just one cluster had run on, that cluster was taken as meant. Both cases above then held, and the model check passed.
But a model that tried to break it made a cluster by a mistaken `init`, with one new worker. That cluster then ousted two current disks and all three of their witnesses, and `tables` was empty with exit code 0, in 3 of 3 runs.
A mistaken `init` is likelier than foreign disks on several machines, so the rule was taken out again.

**What is left to try.** In B103, some witness of the foreign log names the running cluster, and after the mistaken `init` none does. That may tell the two apart, unless the new worker has a witness's address.

It is open. `foreign_disks_do_not_outvote_a_coordinator_and_a_worker_that_have_run_on` is expected to fail.
