# B83: `retire --stopped` skipped a worker that had used all of its drain time

A model that tested the operator's tools found it. The command exited with 0 and retired nobody (3 of 3 runs).

The leader logged a stop when it dismissed the worker. One that left at its own time limit, or on a second signal, was never dismissed.

The leader now logs the stop at the first heartbeat of the drain, which cannot be called off. `status` shows it once the worker's session has ended. A last message from the worker would have missed a second signal, and a change of leader.

A worker that stops while there is no leader looks just like one that has crashed or is cut off, and `--stopped` must not give up such a witness. So the command now names each worker that is not up and that it has left out.

The cost is that a worker which is killed during its drain counts as stopped too.

The tests are `a_drain_ends_when_the_drain_time_is_up` and `a_second_signal_ends_a_drain` in `cli/tests/binary/draining.rs`, and `a_worker_that_was_not_seen_to_stop_is_named_as_left_out` in `retiring.rs`.
