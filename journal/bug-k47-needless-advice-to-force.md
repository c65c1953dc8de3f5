# K47: needless advice to use `--force`

A model that [reviewed ephemeral workers](workers-that-come-and-go.md#what-a-review-left-open) saw three things.

**`retire --stopped` blamed a lack of machines, when every holder of a file had stopped.** The refusal counted stopped workers as gone. Its explanation worked the cause out again, and counted only those that were down, which takes 10 s.
The verdict now carries its cause, and the message names the workers to start. `stable_workers_that_were_shut_down_are_replaced_with_one_command` checks that.

**A new leader said that healthy workers did not answer, and advised giving them up.** They had only not found it yet. `status` and `retire` now hold that advice back for as long as the leader's commits still count on those workers, which is about 3 s.
The cost is that true advice comes that much later. The test is `a_new_leader_advises_force_only_once_the_workers_have_had_time_to_find_it`.

**`segments` can list an ephemeral worker as a third holder.** That is left, since it is true. The worker wrote the file and serves it until the copy is trimmed, and it never counts as one of the two.
