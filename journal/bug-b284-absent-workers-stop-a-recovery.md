# B284: an absent worker stops a recovery until its disk is given up

Code: `Inventory::unseen_disks` in `client/src/recovery/inventory.rs`.

**The problem.** One worker of three had missed a replacement, and was the only one started after the coordinators were lost. `recover` exited with 3, and the cluster then [served the replaced rows](bug-b280-what-the-rule-for-recovery-missed.md#b284-absent-workers) with exit code 0. The operator was told, and readers were not.

**How many may be absent?** We first meant to ask only if enough were absent to hide a record, which would be two fifths. But that share is of the witnesses, and the witnesses shrink to the workers that are up.
With workers dying one after another, a single worker can have confirmed a drop. The lost log was the only record of who the witnesses were. So any one absent worker can hide a change.

| Option | Verdict |
|---|---|
| Ask only if two fifths are absent | Wrong, as above. |
| Have workers record the set of witnesses with each position | The worker that missed the replacement has also missed the sets since. Following that chain takes the quorum's own rule, which needs over three fifths, and a new synced record. It would spare a question for one dead machine of many. Not built. |
| Serve, and mark the tables as doubtful | Readers would get an error for every table, which is what waiting gives. |
| A flag of its own, such as `--without` | It would be a switch for serving stale rows. |
| **Ask, and take `--accept-lost-disk` as the answer** | Chosen. An absent disk, a blank one and a foreign one are now one case: a disk that may know more, and that only the operator can give up. |

The question comes before the quorum is formed. So coordinators that only waited for their witnesses still restart by themselves if those return.
A second `recover` on the working cluster does not ask again, since each disk has by then been read or given up.

**Cost.** One dead machine takes a second command. That one does not wait for the machine, so the two take about as long as the one did.
Scripts that relied on a partial recovery must pass the flag.

**Tests.** `an_absent_worker_stops_a_recovery_until_its_disk_is_given_up` and `a_recovery_serves_nothing_while_the_workers_that_may_know_of_a_replacement_are_absent`.
The tests of partial recoveries now give the disks up, and keep all that they asserted. The audit's operator gives up only the workers that the round has stopped.
