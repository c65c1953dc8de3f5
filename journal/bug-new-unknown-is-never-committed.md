# A job that had ended as unknown was never reported committed

This bug has no number. It broke P65.

## How it showed

An independent review compared the promises with their first texts. After `cancel --force`, or a day's outage of the store, a Delta or Iceberg job ends as
`unknown`. If its write had landed, or landed later, a repeat still exited with code 3, for good. It never wrote twice.

## What caused it

[The fix of A6](bug-a6-a-job-past-its-intent.md) made `unknown` final. A repeat attached to that record, and nobody asked the table again.

## The fix

A repeat with the same arguments has a worker read the table, in `leader/src/objects/searches.rs`. If the table has a receipt or a snapshot with this very job's id, the leader logs
`Settle`, and the job is committed from then on. Any other answer, or none within the repeat's stall timeout, leaves it unknown, since the write may land yet.
The request only reads, and the job never runs again.

## The tests

`a_repeat_reports_the_commit_of_a_job_that_had_ended_as_unknown`, in `cli/tests/binary/table_logs.rs`, repeats a Delta and an Iceberg job before and after the write lands.
`a_repeat_of_an_unknown_job_only_looks_and_settles_it_only_on_its_commit` is in `leader/tests/scripted/objects.rs`.

## What it cost

The protocol has a new storage request and a new response. No stored type has changed, but `Settle` now applies to an unknown job too. While the store is down, such a repeat takes its stall timeout
to exit with code 3, where it took no time. The summary of such a job has no times or traffic, and what it uploaded and did not publish stays until a vacuum.

`lazyjoin job ID` does not look, and neither does a repeat after 10,000 later jobs, which is refused as one that may have committed.

## The attempt to break it

Not yet made.
