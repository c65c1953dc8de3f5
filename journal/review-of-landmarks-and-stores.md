# An attempt to break landmarks, stray disks, and the stores' new paths

A model that had written none of them tried commits a7817a52 and 8c3ca40b on real processes. It found [B377 to B380](bug-b377-what-a-landmark-did-not-show.md), [B381](bug-b381-a-worker-that-missed-a-move.md) and [B382 to B384](bug-b382-a-placeholder-was-a-table.md).

## What held

| Subject | Trials |
|---|---|
| Landmarks | A partition renamed, and moved to another worker. Two workers' inputs exchanged. The latest file deleted after a restart of all coordinators. Expiry under two globs. A cluster from before landmarks, whose first expiry is refused and whose second is not. |
| A bucket of S3 Tables | Partitioned statements of several stages on a cluster, with the leader or every node killed at the table's creation, an upload, the check of the files and the commit. Cancels at two of those, and a table appended to itself. Each committed once or not at all, and nothing was listed or deleted. |
| A Delta log's hint | Stale, negative, the largest number, empty, with no checkpoint, and left in an emptied folder. Half and all of a checkpoint in parts, and a cleaned log. Each was read, appended to, and given an old `--job-id`. An erased commit was reported. |
| Equality deletes | Four random tables of 44 commits, two of them partitioned, with three kinds of key, nulls, and files of up to 45,000 deletes. Each was read, and joined with itself, at 16, 48 and 200 MiB. |
| Two slashes | In a table's location, in Iceberg's data and delete files beside the same key with one slash, and in a Delta log. Five globs refused such a key by name. |

## Read, and not run

- `a_cluster_that_was_formed_by_mistake_does_not_oust_the_one_whose_disks_return` now expects a wait where two disks and all workers used to win. Its evidence is that of K3's fourth case, so the new line is the stricter one.
- A log that names other coordinators, or has no witness, is overruled by the same lines as before, and is now kept. The guarantees say so.

## Refused, though the user did nothing wrong

If the latest file is deleted or compacted, and its worker then restarts before the next attach, that needs `--accept-deletions`. The guide said otherwise, and was corrected.
