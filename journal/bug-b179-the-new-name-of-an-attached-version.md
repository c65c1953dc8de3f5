# B179: a recovery's new name for an attached version was never stored on full disks

A model that tested the operator's tools found that [B159](bug-b159-a-rename-on-full-disks.md) remained for attached tables. After a recovery on full disks, `drop t` and a second recovery brought `t` back with the replaced rows.

The leader sent a renamed manifest again only if the version was stored and lacked no files. Attached versions now count too, at the cost of those few manifests for each new leader.

A stored version that lacks files is still left out, because the manifest that would be overwritten may be the only one that leads to those files. By reading, its old name can return in the same way. That was not run.

The test is `the_name_that_a_recovery_gave_an_attached_table_on_full_disks_is_stored_too`, in `recovering.rs`.

**A second fix, undone.** Commit 10fd79be also stored the new name of a version that lacks files, once a recovery had seen every worker and no second commit. Its test failed without it, since the name was never stored.
But a disk that was unmounted during that recovery can return with the manifest of the job's other commit. That may be the only whole one, and it could then be overwritten. We know this from reading only. A lost table is worse than a name that comes back, so the fix and its test stay in that commit.

**The fix that ended it,** and the rest of B159. The loss of a name is [a record of its own](one-rule-for-recovery.md), an empty file that workers witness before `recover` goes on. A full disk takes it as it takes the record of a drop, and no manifest is overwritten.
The leader no longer sends renamed manifests again. For the names that c19fc0fc took, it hands out the record when a worker takes over all records, which each does once after the upgrade.

The two earlier tests waited for the manifest with the new name. Those that replace them, `the_name_that_a_recovery_took_...`, never give the disks room, and a third has a version that lacks a file.
That history was also run by script on both builds. c19fc0fc gave the dropped name back to the replaced version, and this build did not.
