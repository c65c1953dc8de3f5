# B99: after `recover`, an old list of coordinators ousted the present ones

**Found by** a model that tested the core.

**How it showed.** After three replacements and a recovery on empty disks, a replaced coordinator was started with its own disk. Two of the present three logged that they were not members, and the cluster stopped for good.

**Cause.** A coordinator adopts any membership of its cluster that has a higher version. A recovery kept the cluster's id, but began again at version 0.

**Fix.** When the first worker enrols after a recovery, the leader logs the present list again, with the first term of the recovery's epoch as its version (`rules/renumbering.rs`). That is beyond every earlier version, since
epochs grow. The members are the same, so majorities still meet. Whoever wakes with an old list now adopts the present one.
The catalog keeps that epoch, so the rule also applies to a cluster that an earlier release has recovered. That case was not run.

**Options that were not built.**

- Renumber after every recovery. A logged list overrides `--peers`, so a cluster that never had a replacement would lose the freedom to move its coordinators. The leader therefore renumbers only if its
  list is not version 0, or a worker's hello shows that it was once sent a list.
- Refuse lists from peers with older logs. A coordinator with an empty disk cannot judge, and one on a backup would never take the lower version.
- Add the epoch to the membership. Its file can gain no field.

**Limits.** A coordinator that wakes before the recovery still spreads its list, which is the known issue "Old lists of coordinators". If every worker has lost its list, nothing shows that there was a replacement.

**Cost.** One entry in the log after such a recovery, and the list in each hello.

**Test.** `a_list_of_coordinators_from_before_a_recovery_ousts_nobody`.
