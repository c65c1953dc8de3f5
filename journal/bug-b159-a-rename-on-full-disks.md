# B159: a recovery's new name for a version was never stored on full disks

A model that tested fixes to `recover` found it. A recovery gave a replaced version the name `t.VERSION` while the workers' disks were full. After `drop t` and another recovery, `t` was back with the replaced rows.

A recovery does not wait for manifests, and the workers that still listed the one with the old name counted as its keepers. So nothing asked again.
A worker now counts as a keeper of such a version only once the present leader has sent it the manifest, as was already so for jobs that may have committed twice. Each new leader thus sends those few manifests again.

The new name is still lost if the catalog is lost again before any disk has had room.

The test is `the_name_that_a_recovery_gave_on_full_disks_is_stored_once_they_have_room`, in `recovering.rs`.
