# K31: a fatal file kills another worker if the leader is lost with the first

**Found by** a model that [looked into unsteady tests](bug-new-tests-after-one-stall.md#a-leader-that-is-lost-with-a-worker).

**Cause.** Only the leader's memory says what a worker is reading, so no suspect is logged if both are lost at once.

**Fix, in part.** A new leader notes which workers reach it as the same process. While any has not, all that it asks for the jobs that it took over is tried in a child process first. That covers attaches, listings and the reading of a table's log.
To log every read before it is ordered would cost every job a round of the quorum, and was not built.

**Cost.** After a change of leader with a worker down or restarted, those reads are made twice.

**Tests.** `a_file_kills_no_second_worker_though_the_leader_is_lost_with_the_first` was an expected failure. `leader/tests/scripted/suspects.rs` also shows that a change of leader alone costs nothing.

## Scans

The same rule was not applied to scans. Whenever a machine with the leader and a worker is lost, each running join would read the rest of its input twice.
But the catalog says which splits the lost worker can have had: those of its own files, for which the ledger has no totals. Only these are now tried in a child.

**Cost.** With two copies on N workers, 2/N of the unscanned input is read twice, and all of it after a restart of every node. That was not timed.

**Tests.** `so_is_a_scan` was an expected failure. `but_not_that_of_a_file_which_the_lost_worker_lacks` guards the cost.

## A log that turns fatal during a join

Only a job's first read of a table could become a suspect. So a log that another program made fatal during the join could kill each worker that inspected the table for the commit. That was found by reading.
The inspection can now become a suspect too, which costs a second read of the log after a worker is lost at that step. `a_table_is_inspected_in_a_child_once_a_worker_was_lost_at_that` failed before. The moment between the inspection and the write is not covered.

## What is still open

Any worker may have had an object in a store, so there the rule would still download the rest of the input twice. It was not applied. The bug costs one more death of a worker, and the job still fails with the file's name.
`the_scan_of_an_object_is_tried_in_a_child_if_a_worker_was_lost_with_the_leader` is expected to fail. A table that has been replaced or dropped during the join is not covered either.
