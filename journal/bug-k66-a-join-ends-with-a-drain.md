# K66: a join ended just after a worker's drain

A model that audited the cluster found it once, in seed 430118, on [the work that was set aside](work-set-aside.md). A join into Iceberg took 22 s, and ended 0.3 s after an ephemeral worker's drain did.
The audit took that for a join that had waited for the worker, against P38.

It is not explained, since the run was killed and its record was not kept. One guess is that cause and effect were the other way round: a draining worker stays until the join has taken what it holds,
so both end at about the same time, and the check compares only their ends. The machine's load was up to 230 that day.

It is open, and has no test but the audit's check of P38.
