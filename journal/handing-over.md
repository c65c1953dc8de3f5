# A leader that workers cannot reach

## The problem

The chaos run cut only the leader's listening port. Its own connections to the followers still worked, so Raft was content. No worker could reach it,
and it failed every job for want of workers, although two coordinators and all workers were sound.

## Options

1. **Step down when few workers are heard.** If the workers really are dead, the lead goes round for ever. Each new leader starts the patience afresh, so
   the job never fails. Not built.
2. **Hand over when more workers are calling a follower than the leader has.** Workers without a leader call every coordinator, so this is evidence that
   another would do better. Built in `8384c83`. The chaos run then cut the leader from just the two holders of one file, and it kept the lead.
3. **As 2, and also when a job has stalled while any worker is calling a follower.** Each handover is logged and counts against the running jobs, three at
   most. So a job that no coordinator can lead still fails. Kept.
