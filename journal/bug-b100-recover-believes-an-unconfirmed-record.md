# B100: `recover` took away a confirmed table for a job that was cancelled

**Found by** a model that tested the core. Two coordinators and two of seven workers were cut off as a `--replace` was logged, so it was never confirmed. One of those coordinators began afresh on the other side, where the job was then cancelled. When the workers returned, `status` asked for `recover`, which withdrew the confirmed version and committed the cancelled job.

**Cause.** Workers store the record of a replacement and the new manifest in the round that confirms them, so both can be left by an entry that the log later loses. The plan believed them even against a catalog that had lost nothing confirmed.

**Fix.** The leader tells the command which versions stand. A version stands if no recovery is pending, or, after a partial recovery, if it was committed since. No record withdraws it, and no manifest takes its name. This covers a forgotten `drop` too. The result of the failed replacement comes back as `NAME.VERSION`, and the job stays failed. It is kept because a recovery deletes nothing, and because `status` would otherwise go on asking for one. The cost is one list of ids in one reply.

**A wrong first try** kept every failed job failed. `the_files_of_a_forgotten_commit_outlast_the_failure_of_its_job` then failed: after every node has gone back to a backup, a confirmed commit looks just the same, and must come back. So a failed job whose table's name is free still becomes committed.

**What is left.** If every coordinator then loses its disk too, nothing disproves the record, and the replacement takes effect. A fix needs each record to carry its log position, and the workers to keep enough of the log's history to tell a lost branch. That is a change of the workers' format, and was not attempted. To believe only a majority of records was rejected on paper: a confirmed drop would be undone when its witnesses are away.

**Tests.** The two `a_replacement_that_was_never_confirmed_...` in `recovering.rs` plant the record and the manifest. The one with a lost catalog is expected to fail. Neither covers the state of the cancelled job, which only the finder's script checks.
