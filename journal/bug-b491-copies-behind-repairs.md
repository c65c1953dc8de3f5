# B491: a job failed as stuck while its copies waited behind repairs

**Found by** the simulator, with seeds 50400256 and 50300352.

**How it showed.** A worker came back empty, and was sent all that it had had. An append's join needed a few small copies on the same worker, and failed after its stall timeout of 19 s.

**Cause.** A worker takes 16 copies at a time, in order, and reports the jobs that wait. Such a wait was excused only behind another join or a question. Repairs, and the copies of another job's commit, were neither.

**Fix.** A job whose copy is queued at a worker advances while that worker receives bytes. The queue is in order, so the wait ends. A job and a repair also [no longer fetch the same file](copies-under-their-present-names.md).

**Test.** `a_job_is_not_stuck_while_its_copies_wait_behind_those_of_an_earlier_version`, with 100 timings of each seed.

**Cost.** The job still waits its turn.
