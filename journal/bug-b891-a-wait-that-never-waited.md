# B891: a case's wait never waited, and it hung in CI

**Found by** CI, which refused a release for it.

**How it showed.** `the_last_holders_of_a_table_drain_until_an_append_to_it_has_committed` hung for its 600 s. Run 96 times, 24 at once, it hung in 22. In each, the two holders had their SIGTERM 30 to 230 ms before the job began.

**Cause.** The test is at fault. It waited for `"state" in` the reply of `job`, but the refusal of an unknown job has a state too, `failed`. So it raced the client's start. Holders that are stopped before a job exists rightly leave, and the append then waits for them until its stall timeout.

**A wrong guess.** I first blamed the leader: `last_holders` counts only jobs that have a plan, and I took a query between its stages to have none. I changed that, and the test failed as before. A second case, which paused a stage's planning, passed on the unchanged binary. A running query always has a plan, so both were taken out again.

**Fix.** The case waits until the job is running. Its timing, load and assertion are unchanged. It then passed 64 of 64 runs, 16 at once.

**The lesson.** One green run says little of a new test of processes: this one passed in both full runs before it landed. New ones are now run many times, side by side.

**Independent review,** by a model that wrote none of this. The test was at fault, and the new one is as strict. These runs had a stall timeout of 15 s, so that a failure shows soon.

| Wait | Binary | Result |
|---|---|---|
| old | 439b13bc | The refusal `no_such_job` ended it in 11 of 12 runs, and 9 failed |
| new | 439b13bc | 8 of 8 passed, with the case's own stall timeout |
| new | 8c22211a, which has B756 | 4 of 4 failed for B756's reason, each after seeing `running` |

One gap was left: the wait also took `committed`, and the case then passed with no drain. It now starts afresh if the append has committed by the SIGTERM, and no longer waits out an append that has failed.
