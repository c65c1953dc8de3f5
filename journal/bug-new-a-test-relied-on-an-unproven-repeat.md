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

Not yet made.
