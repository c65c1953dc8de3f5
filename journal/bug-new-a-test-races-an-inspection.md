# A test raced the second request for an inspection

## How it showed

`a_file_that_is_overwritten_before_the_commit_is_not_published` failed once, at a load of about 150 on 32 cores. The join published nothing and named the damaged file, but exited with 3 after two minutes, and not with 1.

## The cause

This was found by reading. The test holds the job's last listing before its intent, and damages the files meanwhile. The gate held only one such listing, and the leader sends a slow request to a second worker too.
If the test was slow, that one passed, and the intent was logged before the damage. The outcome of a job that is refused after its intent is reported as unknown.

## The fix

The test uses a gate that holds every such listing. Its checks are unchanged. So do the other tests that hold an inspection on a cluster.

## The test

The same one.

## The cost

None.

## The attempt to break it

An independent review found the test as strict as before: only the gate changed, and it holds more.

**Nine other tests used the old gate on a cluster.** With a pause of 12 seconds after the gate was reached, this test and four of those failed with the old gate, and four more did not end within a minute.
All nine now use the new gate, with their checks unchanged, and all ten pass with that pause.

Two users keep the old gate. The test of an interrupted join with no cluster has one worker, so nobody else is asked, and its clean-up must pass the gate. It passed with the pause too.
The chaos run of Delta commits only uses the gate to time its faults.
