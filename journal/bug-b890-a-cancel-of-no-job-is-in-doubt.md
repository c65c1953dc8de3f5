# B890: a `cancel` of no job exited with 3 if the lead changed under it

**Who found it.** The audit's short run `promises_hold_while_workers_die_and_lose_data_in_namespaces`, once, at a load of over 200 on 32 cores.

**How it showed.** A join had been refused, so its id named no job. `cancel` of that id exited with 3 after one second: "there is no job …; but an earlier copy of the request went unanswered, and may take effect".
The audit calls that a failure with enough (P37). No row and no outcome was wrong.

**Cause.** The leader had been cut off from the workers, and handed over while it had the request. The client sent it again, and the new leader said that there is no such job.
A `cancel` names its job only by the user's id, so a late copy could cancel a later job of that id. The client therefore could not take the refusal for final.

| Option | Verdict |
|---|---|
| Exit with 2 all the same | It would be false if the first copy arrives after a cut has healed, when the id has been submitted again. |
| Excuse it in the audit | The cluster did have enough, so the promise is as the audit reads it. |
| Ask as `job` does first | That looks in a failed job's table and waits for witnesses, so it could double the wait, or keep the cancel from being sent. |
| Ask only whether a job has the id | Chosen. |

**Fix.** The client first sends `FindJob`, which changes nothing, so its refusal is final. No `Cancel` is ever sent for a free id. The leader says yes at once, since that tells no outcome.

**Cost.** One more round trip for each `cancel`, and one message.

**Test.** `a_cancel_of_no_job_is_refused_for_good_whichever_reply_is_lost` in `cases_leaders.py` hangs up in place of each of the first six pieces that the coordinator sends.
