# B109: a dropped table returned at a second `recover`

**Found by** a model that tested the operator's tools. A worker was away at a drop and at a recovery from empty disks. The other disks were replaced one by one, the worker returned, and `recover` brought the table back.

**Cause.** A recovery told the catalog only of drops whose manifests it had seen. The catalog hands records to new disks, so the others left with the old disks.

**Fix.** A catalog that was lost, or only partly recovered, is told of every drop that a worker has a record of. This uses the existing `Withdraw` command. To give `Recall` that effect was rejected, since a logged command must keep its effect on replay. It costs one more logged step for every 512 records, and the witnesses write those records again.

**Test.** `a_recovered_catalog_hands_on_the_records_of_earlier_drops` in `records_of_drops.rs`.
