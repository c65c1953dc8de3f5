# B890: a `cancel` of no job exits with 3 if the lead changes under it

**Who found it.** The audit's short run `promises_hold_while_workers_die_and_lose_data_in_namespaces`, once, at a load of over 200 on 32 cores. It is open.

**How it showed.** A join had been refused, so its id named no job. `cancel` of that id exited with 3 after one second: "there is no job …; but an earlier copy of the request went unanswered, and may take effect".
The audit calls that a failure with enough (P37). No row and no outcome was wrong.

**Cause,** from the record and the coordinators' logs. The leader had been cut off from the workers, and handed over while it had the request. The client sent it again, and the new leader said that there is no such job.
A `cancel` names its job only by the user's id, so a late copy could cancel a later job of that id. The client therefore cannot take the refusal for final. That code is as in 8c22211a.

| Option | Verdict |
|---|---|
| Exit with 2 all the same | It would be false if the first copy arrives after a cut has healed, when the id has been submitted again. |
| Excuse it in the audit | The cluster did have enough, so the promise is as the audit reads it. |
| Ask for the job first, and cancel it by its own number, as `drop` [does with a version](bug-n7-two-drops-succeed.md) | The likely fix. A submission that is still being planned has no number yet, so it needs a design. Not tried. |

It has no test of its own yet. The audit can meet it again, if such a `cancel` falls within a change of leader.
