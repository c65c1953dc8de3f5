# A10: `job_id_for` could run a task that had committed

## How it showed

It was found by reading. Once a failed `task.1` was forgotten, Python's `job_id_for` returned `task.1` again, although `task.2` had committed.

## What caused it

The client asked for `task.1`, `task.2` and so on, and took the first that was unknown for the end of the series. But there is a gap when
an old job has been forgotten, and after a recovery, which restores no failed job.

## The fix

The leader answers the question, from all the tries that it has a record of, [forgotten ones](bug-a3-job-id-runs-again.md) included. It
names the try that has or may have committed, or else the one that is running, or else the one after the last.

## The tests

`the_next_try_at_a_task_is_never_one_that_would_repeat_it` in `catalog/tests/names.rs`, and
`test_a_committed_try_is_found_though_an_earlier_one_is_unknown` in `python/tests/test_retries.py`.

## What it cost

The protocol has a new request, and the binary a hidden command, `job-id-for`.

## The attempt to break it

An independent review read `next_name_for` with gaps, unknown outcomes and a leader that is behind, and found no name that would repeat a committed try, but for the
[bug after a recovery](bug-a3-job-id-runs-again.md) that was then open. The Python package passed its linter, mypy and its tests, of which those of Ray were not run. No existing test was changed.
