# K13: a job id of release 0.1 runs again once its Delta entry is cleaned away

**Found by** a model that reviewed [L9](bug-l9-unread-commits.md#the-ids-of-release-01). A job that 0.1 committed is repeated where no catalog knows it, after a clean-up of the log and before any later job has recorded its id. It commits again.

**Cause.** 0.1 wrote the id to the store in one place, the `userMetadata` of the entry's `commitInfo`. A checkpoint has no `commitInfo`. Paths, `txnId` and the table's id come from a random number, and footers have no name.

## No fix is possible

Take two histories with the same inputs, clocks and random numbers.

1. Release 0.1 commits the join as `a`.
2. Release 0.1 commits it as `b`.

In both, another writer then appends and makes a checkpoint, the old entry is cleaned away, and the cluster is discarded. The two stores differed only in that entry, so they are now equal byte for byte.
Now the join is run with `--append --job-id a`. It reads the same bytes in both, and so does the same. In the first it must add nothing. In the second `a` has never been used, and it must add its rows.

| What it could do in both | Why not |
|---|---|
| Report an earlier commit | The second loses its rows, with exit code 0. |
| Refuse, or exit with 3 | `b` is arbitrary, so this holds for every id, and for good: no later event tells the two apart. After a replacement and a vacuum nothing shows that 0.1 wrote the table, so it holds for every Delta table with a cleaned log. |
| Compare the rows | They are the same in both. |

What can be known is used: an entry that is left refuses its id, the next commit with an id records it for good, and an upgraded catalog keeps it.

**Test.** `a_job_id_of_release_0_1_that_was_cleaned_away_unrecorded_does_not_commit_again`, in `cli/tests/binary/table_logs.rs`, had been deleted. It is back, and is expected to fail.

## Review

A model that reviewed it, by reading, found that the proof holds, given this account of what 0.1 wrote, which it did not check.
