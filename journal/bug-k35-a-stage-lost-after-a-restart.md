# K35: after a restart of the coordinators, a query's lost stage was not made again

**Found by** a model that read the journal for known gaps. Another showed it on real processes.

**How it showed.** All coordinators restarted with their disks during a statement. Then both holders of a finished stage came back empty. With every node and all input up, the statement failed at its stall timeout.

**Cause.** To make a stage again, a query takes a new id, and the old one gets a tombstone. A job from an earlier epoch may have committed in a part of the log that is lost, and that tombstone would delete the commit's files. So the step was refused.

**Fix.** The old id gets a doubtful tombstone, which holds only if no worker has a manifest of the job. That is what the failure of such a job leaves too,
so the state is the one that a failure and a second run would have reached. Nothing else was tried. The limit of eight losses stays, so that a job ends, and the manual now states it.

**Cost.** None.

**Test.** `a_query_makes_a_lost_stage_again_after_the_coordinators_have_restarted`.
