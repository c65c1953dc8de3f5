# B971: `recover` forgets a replicated file's later owners

**Found by** a model that tested the release binary.

**How it shows.** A file of a replicated table is moved to another worker, which `scrub` finds, and which later retires. The coordinators lose their disks before the next attach. `retire`, `recover` and `attach --replicate --replace` all exit with 0, and the file and its last copies are gone. With no recovery it is kept.

**The cause.** A manifest has the owners of the moment when it was written. Neither `FoundInputs` nor `OwnerLeaves` has it written again, so the recovery makes the first owner the only one, and its deletion is believed.

**The fix.** A version has a *revision*, which rises when a file gains an owner. Its keepers then count only once they have stored the manifest again, a retirement waits for that, and a recovery takes the highest revision. A retirement needs none, since [B618](bug-b618-one-owner-spoke-for-all.md)'s guard acts once a manifest names the worker that has gone.

To distrust every owner after a recovery needs no format. But the files that had expired just before would then stay for good.

**The test** is `a_recovery_remembers_the_worker_to_which_a_file_was_moved`.

**The cost** is a stored field, and three manifests for each search that finds an owner, and for each new leader until the next attach.
