# B734: a job has only three hand-overs, however far it gets

**Found by** a model that tested the release binary. **It is open.**

## How it showed

During one join, whoever led was cut off from all workers until the lead had moved, and the cut was then healed. At the fourth cut the leader stayed, though both followers reached every worker, and the join failed as stuck.

## The cause

By reading: the count of hand-overs in a job never goes down, and `Handover::is_due` stops once any running job has three, even if the leader has no worker at all.
