# K66: a join ended just after a worker's drain

A model that audited the cluster found it once, in seed 430118, on [the work that was set aside](work-set-aside.md). A join into Iceberg took 22 s, and ended 0.3 s after an ephemeral worker's drain did.
The audit took that for a join that had waited for the worker, against P38.

The run was killed, and its record was not kept. The machine's load was up to 230 that day.

## The test

`a_join_into_iceberg_commits_while_workers_drain_and_just_after`, in `cli/tests/binary/ephemeral.rs`, keeps ephemeral workers draining for up to an hour, by a join that cannot end. A join into Iceberg that is submitted then commits
the right rows while they still drain. Another, submitted as soon as they have exited, commits while they are away. It passed with no change to the product, so it is no fix.

## What that explains

The first guess was that cause and effect were the other way round. [The manual](../docs/operations/ephemeral.md#notice) says that a worker "serves to the end" of a join that will end within its `--drain-time`, so the two end together by design.
The test shows that too: the workers exit when the earlier join is cancelled.

But that does not explain this sighting. The audit judges only joins that were submitted after the signal, and a draining worker scans nothing for those. And its fault ends when the worker has been started again, not when it exits.

So the test rules out that a join into Iceberg always waits for a draining or departed worker. Two explanations are left. A join that the load had slowed to 22 s may have outlasted the fault by chance, since the check compares only their ends.
Or there is a rarer wait, which the test does not reach. Without the record, nothing tells them apart.
