# A clean-up that was withdrawn left its notice in the job's folder

This bug has no number. It came with [the flags in a job's folder](bug-new-a-cluster-deletes-what-its-copy-committed.md).

## How it showed

With every process stopped for up to 2 s about every 4 s, `the_files_of_a_forgotten_commit_outlast_its_iceberg_snapshot` waited for ever in 2 of 28 runs. An empty object `_staging/flags/notice-…` was left each time.

## What caused it

A worker that seems silent has its clean-up given to a second one as well. A worker drops its questions when its session with the leader ends, and so the first stopped wherever it was.
If it had written its notice by then, nobody removed it, since the second worker's answer made the job's clean-up count as done. This was found by reading, from the object that was left.

## The fix

A worker runs a clean-up to its end even if the question is withdrawn (`worker/src/objects/storage_requests.rs`). That is as safe as a worker that hears of the withdrawal late.
A worker that dies at that moment can still leave its notice.

## The test

The test above then passed 70 runs of 70 under the same stalls. `a_worker_that_loses_its_leader_during_a_cleanup_still_removes_its_notice` holds the first worker's notice until the second has finished, and then restarts the leader.

## What it cost

A withdrawn clean-up makes its remaining requests. No format or message changed.

## The attempt to break it

An independent review read it. The flags are safe however long a clean-up is paused, so one that goes on after its withdrawal deletes nothing that it could not before. No stall was staged for it.

A second review found no way to break it either. The cause was first written down as a withdrawal by the leader when another worker answers. The leader never withdraws a clean-up, and the text above now names the end of a session.
That review added the second test. Without the fix, the notice was not removed in 3 runs of 3, which were ended after 45 s. With it, the test passed 10 runs of 10, and 10 more under stalls.
