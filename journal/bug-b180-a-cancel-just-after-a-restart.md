# B180: `cancel` said "too late" just after a restart

**Found by** a model, as a lead. A test then showed it on its first run.

**How it showed.** Every node restarted during a join into a Delta table. `cancel` exited with 1 and said that the job was publishing, though it had logged no intent. The job went on.

**Cause.** A job from an earlier epoch may have committed in a part of the log that is lost, so it cannot fail until its table has answered. The leader ignored a cancel in that moment, and the client took any job that still ran for one that was publishing.

**Fix.** In a leader's first 10 s, a cancel waits for that answer, and is applied before the job's next step. If the store stays silent, the cancel is refused as before, and now says that the job "may have published".
To log the wish and apply it later was rejected, since the job would then be cancelled after `cancel` had exited with 1.

**Cost.** Such a cancel takes up to 10 s when the store is down.

**Test.** `a_cancel_just_after_a_restart_is_not_too_late`, in `cli/tests/binary/restoring.rs`.
