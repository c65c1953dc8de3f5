# A6: a job past its intent waited without bound, and could not be cancelled

## How it showed

If the workers lost their access to a table for good, or its log was deleted, a job that had logged its intent stayed running for ever. It kept its inputs, and its turn to publish to that table.

## The cause

Such a job may not fail, since its write may land. A job could only commit or fail, so it could not end.

## The fix

A job has a third outcome, `unknown`, which gives exit code 3, lasts [until a repeat finds its commit](bug-new-unknown-is-never-committed.md), and deletes nothing in the store. A job past its intent ends so after its stall timeout if
the store answers but the table shows no outcome, after a day if the store stays down or refuses, and at once with `lazyjoin cancel ID --force`. A plain `cancel` is still refused, since
it promises that the job never commits. The bound of a day, and `--force`, also end a job that waits to hear from its table after the coordinators came back on old disks.

## The tests

In `leader/tests/scripted/objects.rs`: `a_store_that_stays_down_after_the_intent_ends_the_job_as_unknown_after_a_day` and
`a_log_that_shows_no_outcome_ends_the_job_as_unknown_after_its_stall_timeout`. In `cli/tests/binary/table_logs.rs`:
`a_job_whose_log_is_deleted_under_it_ends_as_unknown_and_keeps_its_files` and `a_job_past_its_intent_can_be_ended_by_force_and_its_write_may_still_land`.

## The cost

`job --json` has a new state, and the protocol and the coordinators' log have new entries. The files of such a job stay until a vacuum. Access that is restored after more
than a day no longer completes the job. A new leader starts both waits afresh.

## The attempt to break it

An independent review read the ways in which a job ends as unknown. It added the test that was missing, for a job whose table says nothing after a restore:
`a_job_whose_table_says_nothing_after_a_restore_ends_as_unknown_by_force_or_after_a_day`. That passed with no change to the code, and nothing of the job is deleted.
