# A test raced the second request for an inspection

## How it showed

`a_file_that_is_overwritten_before_the_commit_is_not_published` failed once, at a load of about 150 on 32 cores. The join published nothing and named the damaged file, but exited with 3 after two minutes, and not with 1.

## The cause

This was found by reading. The test holds the job's last listing before its intent, and damages the files meanwhile. The gate held only one such listing, and the leader sends a slow request to a second worker too.
If the test was slow, that one passed, and the intent was logged before the damage. The outcome of a job that is refused after its intent is reported as unknown.

## The fix

The test uses a gate that holds every such listing. Its checks are unchanged. The other tests that hold an inspection keep the old gate, and were not examined.

## The test

The same one.

## The cost

None.

## The attempt to break it

Not yet made.
