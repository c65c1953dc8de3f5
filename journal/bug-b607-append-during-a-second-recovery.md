# B607: an append during a second `recover` made its table anew

**Found by** an independent review by a model. After a partial recovery the cluster serves clients. During the next, `t` was missing for a while, an append made it with ten rows, and the report said 200.

**Cause.** One step withdrew all replaced versions, and later steps restored their successors.

**Fix.** A restored version takes its name from the one that has it, in one command, and that one is withdrawn afterwards (`client/recovery/steps.rs`). If a job has committed to the name first, the report says that the version was renamed.

**Cost.** One more step for each such table, during which the old version is listed as `NAME.VERSION`.

**Test.** The case `an_append_during_a_second_recovery_keeps_the_rows_of_its_table`.
