# B171: a hosted worker gave up if its coordinator was replaced while it started

A model that tested the operator's tools found it, in 1 of 32 random trials. Pod 0 was lost within a second of a worker's enrolment. The worker exited with 1, which fails the chart's whole Job.

The new coordinator refuses a worker of the old cluster, which then ends as retired. A supervisor that had seen its worker up started it afresh. One that had not took any end for wrong flags.
Both now start a retired node afresh. The first attempt looked only for the exit code of a retired node, and the test still failed: a worker that has had a session ends with 0, and gives that code at its next start.
Any other end before the node is ready still fails. The fix costs nothing.

The test is `a_worker_outlasts_a_coordinator_that_is_replaced_before_the_worker_was_seen_up`, in `hosted.rs`. It stops the supervisor, so it needs no luck.
