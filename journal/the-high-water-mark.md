# A job's high-water mark

**Problem.** Two records bounded a job across leaders: its standstill, and a count of the terms that had repeated unlogged work. The count knew nothing of what those terms had achieved.
So an append whose copies took longer than eight leaders lasted failed, though each leader found more of them made ([B695](bug-b695-a-partitioned-result-never-ended.md)). A join's own reading back was in neither record ([B920](bug-b920-a-join-read-back-for-ever.md)).

**Design.** `jobs/clocks.rs` replaces both. A stage has a *mark*: the files that are recut, the copies that are known, and the steps and bytes of work under way. It is logged with one number, the time spent since it last rose.
A rise sets that to zero. A job fails when it reaches two stall timeouts.

| Option | Verdict |
|---|---|
| Charge all time below the mark | Not built. A listing of three minutes would fail after two lost leaders, and a rolling restart loses five. So a term costs at most a quarter of a stall timeout, and eight terms *in a row that gain nothing* still fail a job. |
| Log the mark once a second | Not built. Each leader would pass the stale mark by a second's work, and the job would never fail. |
| Round steps to five bits, and log each rise | Chosen. In the simulator, 7 MB of copies took about 55 entries. A stage that ends within a second logs none. |
| Count the bytes of copies under way | Needed. A worker goes on with a copy while its leader is replaced, and one file can take many terms. |
| Log the readings, so that they outlast a leader | Not built. The guarantees bound a reading's age by the leader's own clock. A job whose reading back outlasts every leader therefore fails. |
| Move the timer itself out of the runners | Not built. Each runner still holds a `StallTimer`, which the job's clock sets and reads. |

**Tests.** In `simulator/tests/ending.rs`, `an_append_that_gets_further_under_each_leader_outlasts_any_number_of_them` loses over twelve leaders while it copies, and `an_append_that_gets_no_further_fails_while_its_leaders_keep_changing` is the other side. Both bound the bytes stored.

**Cost.** `StandStill` and a job gain a field. `Repeat` and `repeated_seconds` are still read, and do nothing.
