# B78: a draining worker left with the only copy of a job's input

A model that tested the operator's tools found it. With `--drain-time 120s`, the only holder of a file left 0.3 s after SIGTERM, and a statement, a lookup and a refresh each failed at their stall timeout (3 of 3 runs each).

## Two causes

The leader asked only the schedules of running joins, and a schedule knows only its own splits.

The report had missed the second. A worker that has opened no join left by itself, after 3 s or at once if it had no leader. So mending the leader alone would have left queued jobs broken, and the gaps between stages.

## The fix

The catalog already knows all that a job may still read: its pins, which keep those versions from being deleted. `workers/draining.rs` keeps every holder of a pinned file that no other worker will serve.
A holder that drains too does not count as another. A job that has too few workers left to store its result keeps nobody, as before, so a whole cluster still stops at once.

The leader's heartbeat now says whether the cluster has any join. While it has, a worker waits to be dismissed. The end of the last join is announced at once, since a cluster is often stopped just then.

Two other designs were weighed and not built. A `needs` for each kind of runner would repeat the pins, and the next kind would be forgotten as these were. An order to stay, sent to a draining worker, cannot come during an election.

## Cost

A statement pins its inputs to its end, so a last holder stays even if its stage is over, up to `--drain-time`. While a worker drains, the leader goes through the pinned files at each tick. One message has a new field.

A load keeps nobody. The leader does not know where its files are until the upload has ended, each is on two workers, and the client still has them all.

## Tests

The four named `a_worker_stays_for_the_only_copy_of_…` in `cli/tests/binary/draining.rs`.
