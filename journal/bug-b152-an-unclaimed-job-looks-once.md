# B152: an unclaimed job looked for its commit only once

**Found by** the model that found [B144](bug-b144-an-unclaimed-job-locks-its-table.md), in the same change. No release had it.

**How it showed.** The store was slow to take a commit, and the coordinator and the client died meanwhile. The write landed after the new leader's look. The table had the rows, and `job` said that the job would commit only if it were run again (2 runs of 2).

**Cause.** One answer was taken as final, though a write that was sent can land at any time.

**Fix.** The job keeps looking. Each pause is half of the time since the first look, from 1 s to 60 s, so a day takes about 1,450 looks. The half second of other retries would have taken 170,000.
The looks do not extend that day. The warning now says that the write may land yet, and advises the same `--job-id`.

**Cost.** Those reads of the table. `job` can show a landed write as running for a minute.

**Test.** `an_unclaimed_job_sees_a_write_that_lands_after_its_first_looks`, in the leader's scripts. The test of B98 beside it had demanded that no second look is made. It still demands that nothing is written.
