# A test took a slow removal of files for a late crash

This failure is new, and has no number.

## How it showed

`a_hundred_workers_are_exact_through_slow_links_and_a_crash_in_namespaces` failed once in 15 runs, with "the crash came too late to show anything". Only `./test` was running on that machine.

## The cause

The test killed a worker, removed its files, and only then checked that the join was still running. The join does not wait for that removal, which can be slow while other tests keep the disk busy.
So a crash that came in time could be called late. This was found by reading. The failed run kept no logs, so it may instead have seen the first segments late, or its join may have failed early, which gave the same message.

## The fix

The test makes its check directly after the kill, and then removes the files. A join that has failed by then reports its own error. No limit, workload or seed changed, and the engine did not change.

## What is still open

The test can still fail if its own thread is held up from the join's first segments to its end.

## The attempt to break it

An independent reviewer read the change, and found the test as strict as before. The cause is not confirmed.
