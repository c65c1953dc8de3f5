# B188: a worker that started on a full disk never had scratch

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** Three workers restarted on full disks, which were then freed. With over 550 MiB free on each, a `row_number()` over a hot key failed
at its stall timeout, 3 times of 3. A join and an aggregate completed, since they can be cut into passes.

**Cause.** The default scratch, three quarters of the free space, was measured at the start. It set the quotas of runs and blocks,
the limit of pulls, and the capacity in the hello, by which the scheduler plans.

**Options, weighed and not built.**
- A floor, or a share of the disk's size: the scheduler would plan too few passes for a disk that is really full, and joins that finish now would fail.
- Measuring only while idle: a busy worker is never idle, and the job that waits for the room keeps it busy.
- A new session to tell the leader: it needs no new message, but cancels running scans.
- Shrinking too: the worker's own spills and results lower the free space, so a join would lose the room that it was planned for.

**Fix.** A worker without `--scratch` measures once a second, and raises its quotas if three quarters of what is free is more than they have.
That is never more than a restart at that moment would give. Its heartbeats then carry the new capacity, so a later leader learns it too.

**Cost.** One `statvfs` a second, and a new field in the heartbeat.

**Test.** `workers_that_start_on_full_disks_use_the_room_that_comes_later_in_namespaces`.
