# A worker that is stopped by a second signal can abort

This bug has no number.

## How it showed

`a_second_signal_ends_a_drain` failed 3 runs of 468 on a loaded machine that was also stalled at random. The worker ended with SIGABRT, and not with exit code 0. Nothing was lost.

## The cause

A second signal ends the command while the worker's tasks still run. The runtime then drops them in any order, and a task that was in the middle of a step found that its listener, or one of its connections, was gone.
It took that for a bug, and any panic aborts the process.

## The fix

Once a command has its outcome, a panic outside the main thread no longer aborts. That covers every such task, and not only the two that were seen.

## The test

The same test shows it, but only by chance, since no test can choose the order in which the runtime drops its tasks. It passed 687 runs of 687 with the fix, and now prints the worker's log if it fails.

## What it cost

A true bug in the last moment of a process goes unreported.

## The attempt to break it

An independent review read the fix, and found nothing to change. The flag is set only once the command has its outcome, so no panic that it hides can change that outcome, and a panic in the main thread still aborts.
With joins running, it sent two signals within 20 ms to a leading coordinator 119 times, and to a worker 103 times. Every one exited with 0, and so did every join. The changed test only prints more.
