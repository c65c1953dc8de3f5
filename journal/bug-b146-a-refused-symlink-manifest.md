# B146: a committed job failed because a symlink manifest could not be changed

**Found by** a model that tested [the fix of B127](bug-b127-symlink-manifests.md). With deletions denied, a `--replace` that dropped a partition committed and exited with 3. With no cluster, its repeat exited with 2. It was a regression.

**Cause.** A refusal after the commit became the job's outcome.

**Fix.** The manifest of a dropped partition is emptied before it is deleted, so its readers are right without the deletion. If a write is refused, or the list does not fit in memory, the commit is reported all the same.
A job can add no warning once it has committed. So it first writes twice to a hidden name in that folder, and warns if that is refused. Refusing the job there would stop writers that 48ea14f5 served.

**Cost.** Three more requests for each commit to such a table. A refusal that the probe did not meet, or a lack of memory, shows only in the worker's log.

**Test.** `a_commit_is_reported_though_its_symlink_manifests_may_not_be_changed` in `cli/tests/binary/table_upkeep.rs`.
