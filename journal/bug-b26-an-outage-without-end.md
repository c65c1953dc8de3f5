# B26: with over half of the roster dead, nothing lost was ever made again

**Found by** a model that tested the core under faults.

**How it showed.** Of five workers, one died and was repaired around. Later both holders of a file died. A plain join still committed on the other two, but a refresh said `unchanged` of the unreadable table.
After any change of the input, every refresh failed at its stall timeout.

**Cause.** While under half of the stable workers were live, every holder counted as reachable, so that a power cut would not start a full join. That had no time limit, and dead workers stay on the roster until they are retired.
A query's lost stage, an adoption and a failed stage of a refresh used the same function.

**Fix.** Success no longer rests on that guess at all: see [B25](bug-b25-unchanged-asks-no-holder.md). `jobs/patience.rs` decides only whether to wait. In an outage, a holder is waited for until it has been silent for a minute,
or for half of the job's stall timeout if that is less. A job that has used up its stall timeout goes by what can be read now.

| Option | Verdict |
|---|---|
| No special case for outages | A restart of most workers that takes 15 s would turn a running refresh into a full join. |
| Count the wait from the job's start | Each refresh would wait again for workers that have been dead for days. |
| Count it by each holder's silence | Built. It needs no state. A new leader starts the count again, which costs only time. |

If the live workers could not keep two copies, the job goes on waiting until its stall timeout, since a full join could not commit either.

**Cost.** An outage of over a minute that leaves enough workers now starts a full join, where waiting might have been quicker.

**Tests.** `a_refresh_joins_again_what_is_lost_though_most_of_the_roster_stays_dead` and `a_query_makes_a_lost_stage_again_though_most_of_the_roster_stays_dead`.
