# B533: a job into a store never ended while the whole quorum kept restarting

**Found by** the [audit of release 0.2](audits.md#the-violations).

**How it showed.** Three refreshes into S3 stood still for 240 s, with a stall timeout of 20 s. All coordinators were killed at once about every 10 s. With one coordinator, a store that hangs and a restart every 5 s, it shows every time.

**Cause.** A restart of the whole quorum begins an epoch. In each, a job must first ask its table whether it has already committed, and cannot fail until then. Its client is told that the outcome is unknown once that look has stood still for the stall timeout. But the look had a new timer in each term, which was neither logged nor inherited, and no budget counted its repeats. The audit's guess, that lost leaders' requests pile up in the workers, found no support in their code. The audit's own run was not repeated, so this is the cause of the small case, and fits the audit's.

**Fix.** The look inherits the job's standstill and adds to it, whether it takes steps or not (`jobs/clocks.rs`). After two stall timeouts under several leaders, a job with no intent ends as `unknown`. One with an intent has a finished result, and keeps looking for a day. Either way the client exits with 3.

**Tests.** `a_look_at_a_table_that_outlasts_every_quorum_ends_its_job`, for a silent and a slow store, and the case `a_refresh_that_cannot_be_planned_fails_though_its_leaders_keep_changing`. Both demand that the job end.

**What is left.** A term of 3 s or less adds nothing to a standstill. Merges of a result's files in a store count as progress under each leader.

**Cost.** Such a job does not go on when its store returns, and needs a new `--job-id`.
