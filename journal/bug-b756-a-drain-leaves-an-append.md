# B756: draining holders do not stay for an append to their table

**Found by** a model that tested the release binary.

**How it showed.** Both holders of a table got SIGTERM during an append to it. They left before its commit, after under 20 of their 90 s, and the append exited with 1 for want of their file. If the statement also reads the table, they stay and it commits.

**Cause,** by reading. `last_holders` in `leader/src/workers/draining.rs` goes by `Job::pins`, which lacks the version that an append keeps. [B78](bug-b78-a-drain-leaves-a-job.md) was the same mistake for other jobs.

It is open.
