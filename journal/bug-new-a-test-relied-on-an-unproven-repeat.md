# A test relied on a repeated attach that proved nothing

## How it showed

`test_the_nightly_script_survives_being_killed`, in `python/tests/test_retries.py`, failed once [defect 5](defect-05-a-job-id-with-other-files.md#waiting-for-the-proof) was fixed. It waited in vain for its join to start.

## The cause

The test kills the nightly script during its join, and freezes one of two workers so that the join cannot end first. But it froze that worker before the script began, and the script first repeats an attach.
That repeat used to exit with 0 after five seconds of silence, which was the defect: the silent worker may have files that the table lacks. It now waits, and exits with 3.

## The fix

The worker is frozen when the script starts its `join` command. The kill, the data, the limits and the checks are the same, and the test also demands that the join is running when the script is killed.
`a_repeated_attach_needs_as_many_workers_as_the_first_did` covers a repeat beside a missing worker.

## What it cost

A nightly script that is run again needs the workers that its attach needed. With files that are kept twice, `min_copies=2` lets it go on without one.

## The attempt to break it

An independent review found that the test was wrong, and not the system. The old test could reach its join only if a repeated attach exited with 0 without hearing from a worker that it needed, which promise P108 forbids.
Run against the fixed program, it was still waiting for its join when the review stopped it after 85 seconds.

The new test is as strict about the kill. The worker is still frozen before the join is submitted and until the script is dead, and the second run must still report the first job and every row.
It no longer repeats an attach beside a frozen worker. The test named above does so beside a killed one.

The review found no new race: the stop signal is sent before the `join` command starts, and the repeated attach starts no job that could end the wait early.
Like the old test, it would fail if the machine paused it for the join's whole stall timeout. It passed ten runs of ten, four at a time, on a heavily loaded machine.
