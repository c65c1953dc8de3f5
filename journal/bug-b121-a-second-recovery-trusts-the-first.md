# B121: a second `recover` trusts what the first restored

A model that tried to break [the fix of B100](bug-b100-recover-believes-an-unconfirmed-record.md) found it, and that fix causes it. It showed in 2 of 2 runs, and not on 48ea14f5.

One worker is down during a confirmed replacement and a drop. The coordinator loses its disk, and `recover` runs while the other workers have empty folders. Their disks then return, and `recover` runs again.
It exits with 0, but the name keeps the old 100 rows and not the new 777, and the dropped table stays. The confirmed version is kept, as `NAME.VERSION`.

**Cause.** `stands` in `leader/src/recovery.rs` trusted every version of a working catalog, even one that a recovery had restored from the disks that it happened to see.

**Fix.** Only a version that was committed since the last recovery stands, as the finder suggested. That alone would have opened B100 again for older versions, so [workers no longer get records that can be false](bug-b100-recover-believes-an-unconfirmed-record.md).

**A second form.** If the returning disks knew only of a drop, no manifest was unknown, and `recover` refused to run on a "healthy" cluster. It now first reads the records of the workers that answer, if any table is older than the last recovery.
That costs one listing of the stores. `status` still does not ask for a recovery in this form.

**Tests.** The two `a_second_recovery_learns_of_...` in `records_of_drops.rs`.
