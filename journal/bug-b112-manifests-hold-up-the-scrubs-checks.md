# B112: the scrub checked no file's presence while it read manifests

**Found by** a model that tested the operator's tools. With 82 tables at 1MiB/s, a deleted copy went unseen for 82 s, where 3 s was due.

**Cause.** One loop did both, and each manifest waited for a paced read of the full pass.

**Fix.** The manifests have a loop of their own. It adds no reads.

**Test.** `deleted_files_are_noticed_while_the_manifests_are_being_read` in `scrubbing.rs`.
