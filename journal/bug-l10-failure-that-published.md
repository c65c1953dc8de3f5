# L10: a command that reported failure had replaced the table

## How it showed

A join exited with 2 for a missing input, and its job later committed and replaced the table. A join into a local folder exited
with 1, although the folder held the new result.

## What caused it

The client sends a request again when it gets no answer. It took a refusal of the second copy for the outcome of both, but the first
could still arrive, after the reason for the refusal had gone. A local result is published by a rename and then synced, and
an error of the sync was reported as if nothing had been renamed.

## The fix

- After a refusal, the client hears out the other copies that it has sent. If one stays unanswered, the refusal proves nothing.
  For a join, a load or an attach, the client then sends `SubmitForGood`, on which the leader either starts the job or logs it as failed.
  A late copy finds that job, and starts nothing. For any other request that changes something, the exit code is 3.
- If publishing a folder gives an error, the destination is looked at. Unless it is shown not to be the staged folder, the exit code
  is 3. This covers `export` too.
- A join with no cluster into a Delta or Iceberg table exits with 3 if its worker stops while the job is under way, since a write may
  have been sent. This was found by reading, and has no test.

## The tests

`a_join_that_was_refused_does_not_start_when_its_first_request_arrives` and `a_folder_that_was_replaced_but_not_synced_is_no_failure`, in
`cli/tests/binary/exit_codes.rs`.

## What it cost

The protocol has a new request, and the log a new command. A job that is refused after a copy of its request went unanswered uses up
its `--job-id`, as any failed job does. A refusal is reported only once the other copies have been answered or have timed out.

## The attempt to break it

An independent review found that `SubmitForGood` never worked for a join whose tables exist. The leader analysed only plain submissions and dry runs, so the request waited for ever,
and the client exited with 3. That is fixed, and `a_refusal_that_needs_an_analysis_is_settled_too` shows it.

It also ran a join whose standard output and error could not be written, which rightly exits with 0, and read the exits of `load`, `export` and joins with no cluster. It found no exit with 1 or 2 after a publication.
The review found no way to stop a local join's worker from outside the process, so only a unit test covers that: `a_stop_leaves_the_outcome_unknown_only_if_it_breaks_the_work_off`. No existing test was changed.
