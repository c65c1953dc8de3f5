# K63: leaders handed over every 4 s without end

An audit by a model [saw it once](bug-n6-a-standby-and-a-sleeper.md#the-attempt-to-break-it), before N6's fixes.

Four seconds is `SEEKING_TIME_MIN`. A leader hands over after that long if more workers call a follower than are live. Only a running job limits how often. So workers that no leader will take keep an idle quorum changing its leader.

| Provocation | Result |
|---|---|
| The leader is paused until it is deposed, three times | Every load and the join end. |
| Three coordinators are emptied and `init` is run, and the old cluster's two workers return | 5 handovers in 22 s |

A follower now leaves out workers whose witnessed position is of another cluster. That costs nothing.
The tests are `workers_of_another_cluster_cause_no_handover`, in `returning.rs`, and `leaders_that_wake_deposed_do_not_keep_a_join_from_its_end`, in `pauses.rs`.

This may not be what the audit saw. A leader also refuses workers that have witnessed a later epoch, which fits coordinators that slept. Since N6's fixes, those leave their epoch once enough workers report the later one. That case was only read.
