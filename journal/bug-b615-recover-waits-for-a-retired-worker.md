# B615: `recover` waits for a worker that has retired

**This bug is open.** It was found by an independent review by a model.

**How it shows.** The coordinators are lost after a `retire` and before the next commit. `recover` waits for its whole stall timeout, and exits with 3 and a question about the retired worker.

**The cause.** The inventory adds the workers of the newest manifest, even if every disk has a later list.

**The test** is `a_recovery_does_not_wait_for_a_worker_that_has_retired` in `cases_recovery.py`, which is expected to fail.
