# K31: a fatal file kills another worker if the leader is lost with the first

**Found by** a model that [looked into unsteady tests](bug-new-tests-after-one-stall.md#a-leader-that-is-lost-with-a-worker).

**Cause.** Only the leader's memory says what a worker is reading, so no suspect is logged if both are lost at once.

**Fix, in part.** A new leader notes which workers reach it as the same process. While any has not, all that it asks for the jobs that it took over is tried in a child process first. That covers attaches, listings and the reading of a table's log.
To log every read before it is ordered would cost every job a round of the quorum, and was not built.

**Cost.** After a change of leader with a worker down or restarted, those reads are made twice.

**Tests.** `a_file_kills_no_second_worker_though_the_leader_is_lost_with_the_first` was an expected failure. `leader/tests/scripted/suspects.rs` also shows that a change of leader alone costs nothing.

## What is still open

Scans are not covered, and `so_is_a_scan` is expected to fail. The same rule would work, and was not applied: whenever a machine with the leader and a worker is lost, each running join would read and download the rest of its input twice.
The bug costs one more death of a worker, and the job still fails with the file's name. A cheaper rule needs to know which splits the lost worker had.

A log that turns fatal during a join is still not tried in a child before it has killed a worker. Nothing was tried for that.
