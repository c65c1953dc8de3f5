# B196: `recover` disbelieved true records of drops

**Found by** a model that tried to break the third fix for [B100](bug-b100-recover-believes-an-unconfirmed-record.md). No release had the bug.

**How it showed.** 48ea14f5 dropped one table and replaced another while a worker was away. The new build then started on a coordinator's backup from before any worker had joined, and a new worker joined first.
`recover` exited with 0, brought back the dropped table, and gave the replaced version its name, in 2 of 2 runs.

**Cause.** The new worker took over the stale catalog's drops, of which there were none, and wrote `dropped/all-0`. That file disproved every earlier release's record for a version of epoch 0, even one that this catalog had never known.

| Option | Verdict |
|---|---|
| Put the cluster's id and the log's sequence in the file's name | On paper it mends this history. But a backup that knows the version and not its drop, with workers that are as old, would still outvote a true record. Such a log also reuses sequences. |
| Have workers record each version that stands | A stale catalog would vouch for a dropped version in the same way. |
| Undo the third fix | Kept. A catalog's silence about a drop is no evidence against it. |

**Cost.** B100 is open again for the false records that earlier releases left. Those take a cut in the network during a commit, whereas every cluster that has dropped a table has true ones.

**Test.** `a_drop_by_48ea14f5_outlasts_a_worker_that_has_followed_a_catalog_without_it`, in `cli/tests/binary/upgrading.rs`.
