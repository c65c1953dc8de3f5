# U1: a blank disk passed for a used one

**Who found it.** CI, which refused a8e2581e when `a_disk_that_arrives_blank_after_a_partial_recovery_is_asked_about_until_it_is_accepted` failed once. An independent review by a model read the cause, and showed it on the binary with one sync of 2 s.

**How it showed.** After a partial recovery, two workers started without their disks. `recover` asked about neither, exited with 0, and served a replaced version: 10 rows for 20. In CI the same race gave `workers_absent` where the test wants `choice_needed`.

**Cause.** A disk counted as blank if it had neither a position nor a manifest, and was marked so just before its first position. But the leader sends a manifest within half a second, and nothing orders the two.
Before the mark, the worker makes and syncs 64 spare files. If the manifest landed meanwhile, the disk was never marked. A mark that could not be made was also only logged, and the position was stored anyway.

That this is what failed in CI is confirmed as far as it can be without that run's disks: holding back the first spare file until the manifest has landed gives the very same two strings on the old code.

| Option | Verdict |
|---|---|
| Make the leader wait for the position before it sends a manifest | One more order between two parts that share nothing, and a wiped disk under a running worker would still race. |
| Mark the disk before a manifest too | Two writers to guard, and the next kind of file would be a third. |
| A mark that says *filled*, whose absence means blank | It cannot fail unsafely, but every disk of an earlier release would be blank. |
| **Only the position is evidence** | Chosen. The witness owns the mark, under the lock of its position, and stores no position without it. |

**Fix.** `worker/blank.rs` no longer looks at manifests. A disk with no position is marked when the worker starts, and again, with a sync, before a position is stored on a disk that has none. If that fails, the position is kept in memory only, as when its own write fails.

**Cost.** One more sync in a disk's life. A disk whose position is damaged or deleted now counts as blank although it has manifests, so `recover` asks about it until it has been in a whole cluster again.

**Tests.** `a_disk_is_blank_although_a_manifest_reaches_it_before_its_first_position` and `no_position_is_stored_on_a_blank_disk_that_cannot_be_marked`. The test that failed in CI is unchanged.
