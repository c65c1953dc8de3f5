# B954: a recut on slow disks is failed as stuck

**Found by** a model that tested the release binary.

**How it showed.** Every disk took 50 ms for each read, write and sync. A result of 20,000 rows in 120 partitions exited with 1 under a stall timeout of 20 s: "no worker has read the result's files". With one of 60 s it committed in 44 s. With the default, 730 partitions failed.
Disks with a low rate and no latency did not show it.

**Cause,** partly from reading. `LayoutWriter::finish_with` makes one write for each partition, and notes no step. Once that outlasts a quarter of the stall timeout, `Errands::take_back` cancels the batch, and its other holder begins again.

**Fix.** Each partition that is written is a step, at which the work can also be cancelled. The tester's script then commits in 41 s under its stall timeout of 20 s.

**Test.** `each_file_that_a_recut_writes_is_a_step`.

**Cost.** None.
