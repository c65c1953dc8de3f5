# B179: a recovery's new name for an attached version was never stored on full disks

A model that tested the operator's tools found that [B159](bug-b159-a-rename-on-full-disks.md) remained for attached tables. After a recovery on full disks, `drop t` and a second recovery brought `t` back with the replaced rows.

The leader sent a renamed manifest again only if the version was stored and lacked no files. Attached versions now count too, at the cost of those few manifests for each new leader.

A stored version that lacks files is still left out, because the manifest that would be overwritten may be the only one that leads to those files. By reading, its old name can return in the same way. That was not run.

The test is `the_name_that_a_recovery_gave_an_attached_table_on_full_disks_is_stored_too`, in `recovering.rs`.

**A second fix, undone.** Commit 10fd79be also stored the new name of a version that lacks files, once a recovery had seen every worker and no second commit. Its test failed without it, since the name was never stored.
But a disk that was unmounted during that recovery can return with the manifest of the job's other commit. That may be the only whole one, and it could then be overwritten. We know this from reading only. A lost table is worse than a name that comes back, so the fix and its test stay in that commit.
