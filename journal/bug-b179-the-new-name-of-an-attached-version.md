# B179: a recovery's new name for an attached version was never stored on full disks

A model that tested the operator's tools found that [B159](bug-b159-a-rename-on-full-disks.md) remained for attached tables. After a recovery on full disks, `drop t` and a second recovery brought `t` back with the replaced rows.

The leader sent a renamed manifest again only if the version was stored and lacked no files. Attached versions now count too, at the cost of those few manifests for each new leader.

A stored version that lacks files was at first left out, because the manifest that would be overwritten may be of another commit of its job, and the only whole one.
With one file deleted, no worker ever got the new name. Such a version now counts once a recovery has seen every worker and found no other commit. A recovery that chooses between two commits follows the same rule.

**Cost.** A disk that was unmounted during that recovery can return with the other commit's manifest, which may then be overwritten.

**What is left,** by reading and with no test: a renamed version that lacks files keeps its old manifests while the recovery is partial, or if its job may have committed twice.

The tests are `the_name_that_a_recovery_gave_an_attached_table_on_full_disks_is_stored_too` and `the_name_that_a_recovery_gave_a_table_that_lacks_a_file_on_full_disks_is_stored_too`, in `recovering.rs`.
