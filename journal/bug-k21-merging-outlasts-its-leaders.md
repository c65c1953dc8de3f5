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

## Short-lived leaders

Each leader also started the stall timeout afresh, so a job that could not finish never failed while every leader lasted less than that.

Leaders now log for how long each job has stood still (`leader/jobs/standstills.rs`), and the next one inherits it. The other options were only reasoned about.

| Option | Verdict |
|---|---|
| Fail after so many leaders with nothing logged | It fails a job that waits behind others, and one whose progress is only in the store. |
| Log the time of the last progress | An outage of the quorum, or a clock that jumps, fails a healthy job. |
| Inherit the standstill, and erase it at any progress | Each leader asks its questions again, and their first steps look like progress. |
| Inherit it, and fail at one stall timeout | A leader that was cut from its workers leaves the next, which could finish the job, no time. |
| **Inherit it, fail at two, and erase it only for lasting progress** | Built. One change of leader behaves as before. |

Lasting progress is an entry in the ledger, another stage, or any progress once the stage has run for a stall timeout in this term. Other progress only erases this term's part.
Nothing is added while work rises, while a job is held or queued, or for a standstill of under 3 s.

**Cost.** A job that stands still logs one small entry a second, and fewer after four minutes. The catalog has one more field and command.

**Tests.** `a_job_that_cannot_finish_fails_though_no_leader_lasts_a_stall_timeout` and `a_join_fails_once_it_has_stood_still_for_two_stall_timeouts_under_any_number_of_leaders` failed before.
`changes_of_leader_do_not_fail_a_join_that_advances` guards the other side.

## A listing that outlasts every leader

A listing ends with its leader's sessions, and advances again under the next. So it never stands still, and the rule above never failed it. A scripted attach outlasted 40 terms of 200 s, with a stall timeout of 60 s.
Four stages are of this kind: an attach from disks, one from a store, the first look at a result's table, and its inspection before the commit.

| Option | Verdict |
|---|---|
| Let the listing go on without a session | The job would finish. But an answer would no longer prove that its files were there in this session, which an attach's commit rests on. |
| Fail after so many leaders | A burst of elections would fail a job within seconds, long before its stall timeout. |
| Count all lost time as a standstill | One election late in an attach of an hour would fail it. |
| Add part of each term to the standstill | It needs no new field. But it shortens the last leader's patience, and two real standstills and one election would fail a healthy job. |
| **Log the time of each repeat, up to a quarter of the stall timeout, and fail at two timeouts** | Built, in `leader/jobs/repeats.rs`. The others were only reasoned about. |

So it takes at least nine lost leaders, and two stall timeouts. Only earlier terms count, so a leader that begins a repeat lets it run to its end. Merging and the wait for another job's commit do not count.

**Cost.** The catalog has one more field and command. A repeat logs one small entry a second, for a quarter of the stall timeout. A job that a tenth leader could have finished now fails.

**Tests.** `a_listing_that_outlasts_every_leader_fails` failed before. `a_listing_outlasts_eight_leaders_and_any_number_within_two_stall_timeouts` guards the other side.

**The same mistake in the client.** The repeat of a committed attach is no job. Its client waits for as long as any leader says that it is reading the table again, which each new leader says anew.
The client now counts those leaders (`client/src/rereadings.rs`). After nine of them and two stall timeouts, a further one's reading is no progress, and the command exits with 3.
A broken connection alone is not counted, since the same leader goes on reading. `a_rereading_may_take_any_time_but_not_under_leader_after_leader` failed before.

**Not covered.** The wait for a client or a table after a restart of the quorum is not carried over.
