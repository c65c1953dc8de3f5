# K21: merging that outlasts its leaders

A model that audited the cluster found it, and another reduced it to a script with no fault in the store: 19 restarts in 153 s, with a stall timeout of 20 s. The fix was first made in [the work that was set aside](work-set-aside.md).

## How it showed, and the options

[An audit](audits.md) killed the leader every 13 s while the store refused a fifth of all requests. A join then stayed in merging for over 200 s, until it was cancelled.
A merge is a question of the leader, so it ends with the leader's session. Each new leader also began the stall timeout and the minute for merging anew, so the job neither ended nor failed.

| Option | For | Against |
|---|---|---|
| Let a merge go on without a session | No work is lost. | It could upload after its job has been cleaned up. |
| Count the minute from the seal, by the wall clock | It stores nothing new. | One long outage, or a clock that jumps, would forgo all merging. `--target-file-size` has no such minute. |
| **Count the leaders since the seal, and merge no more under the third** | It needs no clock, and is like the limit on a task's tries. | Three elections during one long merge leave the rest unmerged, with a warning. |

Tasks that had ended keep their files, since their lists are in the store. Only the third option was built. A scripted test failed before it.
Pieces that cannot be published as they are must still be rewritten, so a leader has to last for one such task.

## The test

`a_merge_that_outlasts_one_leader_after_another_is_given_up`, in `leader/tests/scripted/merging.rs`.

## What it cost

The catalog has one more field, `later_leaders`. A planned handover counts too, so a rolling restart during a long merge can leave small files, with a warning.

## What is still open

Each leader still starts the stall timeout afresh. So a job that cannot finish does not fail while every leader lasts less than that timeout.
`a_job_that_cannot_finish_fails_though_no_leader_lasts_a_stall_timeout` shows it, and is expected to fail.

Two designs were considered, and neither was built. To log the time for which a job has stood still misses this very bug, since a merge that starts again reports steps, and those count as progress.
To fail a job after so many leaders with nothing logged would also fail one that waits behind others, and one whose progress is only in the store.
