# B615: `recover` waited for a worker that had retired

**Found by** an independent review by a model.

**How it showed.** The coordinators were lost after a `retire` and before the next commit. `recover` waited for its whole stall timeout, and exited with 3 and a question about the retired worker.

**Cause.** The inventory added the workers of the newest manifest, even if every disk had a later list.

**Fix.** A worker's list now also says who has left it. A worker that only a manifest names is not awaited if any disk has seen it leave.
To believe the lists alone was simpler, but a list may have failed to be written, or may be a moment older than a manifest that names a newcomer. Absence from it proves nothing.

**What stays.** A worker that was down during the retirement still lists the one that left, and `recover` then asks.

**Cost.** 18 bytes in `workers.lazyjoin` for each of the latest 4,096 departures.

**Tests.** `a_recovery_does_not_wait_for_a_worker_that_has_retired` in `cases_recovery.py`, and `a_worker_counts_as_departed_until_it_returns` in `worker/members.rs`.
