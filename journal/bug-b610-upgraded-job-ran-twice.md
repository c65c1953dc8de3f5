# B610: a job that had ended as `upgraded` ran again after its commit

**Found by** an independent review by a model. The coordinators were backed up between a job's two runs, and restored later. `recover` named the job as the table's, but its repeat ran it a third time.

**Cause.** A recovered job was not remembered if any other run had its name, even one that had left the name open.

**Fix.** A commit that a table shows takes the place of a run that ended otherwise. The command for that is new, so old logs replay as they did.

**Cost.** One stored command.

**Test.** `a_commit_that_a_manifest_shows_takes_the_place_of_a_run_that_an_upgrade_had_ended` in `client/recovery/histories.rs`.
