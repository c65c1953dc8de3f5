# B841: a restart hid that the coordinators had come back from an early backup

**Found by** a model that tested the release binary. A build from before the fix of [B751](bug-b751-an-early-backup-hides-blank-disks.md) has it too.

**How it showed.** The coordinators are restored from a backup made before the first worker joined, and two workers start with blank disks. The coordinators are then restarted. A third worker arrives with
its own disk, which has missed a `DELETE`. The guarantees say that it stops the cluster until `recover` has run. Instead the cluster served on with no table. A `recover` then asked nothing and
exited with 0, and the table had 100 rows where 50 had been left.

**Cause.** That an epoch had begun unvouched was known only to Raft's record of that epoch. A restart founds another, for which the two new workers vouch. B751's leftover had the same cause: a wipe loses that record too.

**The rule.** A doubt lasts as long as what was built on it, and lies where that lies. An epoch that begins unvouched leaves a `Gap` in its first snapshot: from the end of its log to its own number.
Workers take it over like any fact, and a blank disk that is filled while a gap is open is marked with it. A position inside a gap disproves it, whoever sees that: a leader at the worker's hello, or `recover` in its listing.
`Disproved` is a fact too, and the worker stores it before it overwrites the position that was the proof. `recover` asks about every disk whose mark is of a disproved gap.

| Option | Verdict |
|---|---|
| Pass `is_unverified` on to later epochs | It would not outlast a wipe, and any unconfirmed entry that a later restart drops would stop the cluster. |
| Never fill a disk after such a beginning | A cluster that restarts before its first worker would be asked about every disk, for good. |
| Keep the epoch of the filling in the mark, as B751's fix did | A disk that is filled after the recovery, in the same epoch, would be asked about at the next one. |

The first form handed the gap over with the other records, which go only as far as a majority has recorded. A disk could be filled before that, with no mark, and 5 of 20 runs of two cases failed on a loaded machine.
Each round of records now ends with the gaps.

On the way, one more hole closed. The worker was welcomed before its proof was logged, so a leader that died just then lost it. It now waits.

**What is left.** A worker that first calls between `recover`'s forming of the quorum and its first step has its position overwritten unseen. If the clocks have jumped back, a position that is numbered above the gap
disproves only the present epoch's.

**Cost.** Two kinds of stored fact, and one empty file on each worker for each unvouched beginning. The worker with the proof joins one retry later.

**Tests.** In `cases_recovery.py`: `a_late_worker_stops_a_restored_cluster_that_has_restarted_since` and `…_has_been_recovered_without_it`, `blank_disks_on_an_early_backup_are_asked_about_though_its_coordinators_are_lost`,
and `an_early_backup_stays_disproved_when_its_coordinators_are_lost`.
