# B144: an unclaimed job locked its table for a day

**Found by** a model that tried to break [the fix of B98](bug-b98-a-failed-job-commits-later.md#no-restarted-disk-is-believed), which had caused it. No release had it.

**How it showed.** The coordinators and the client died while a job was past its intent. After the restart, every other job into that Delta or Iceberg table exited with 1: "another job is publishing" (3 runs of 3).

**Cause.** Such a job waits up to a day for its client, and any job with an intent had the turn at its table.

| Option | Outcome |
|---|---|
| Let the job publish with no client, as before | Not built. A job that was reported as failed could commit after a rollback of its table. |
| The same, and have each lost race witnessed like a commit | Not built. A restored copy of the cluster would lack that entry too, and stored logs would replay differently. |
| Fail it once another job has its version | Not built. A catalog's change can be undone, and a look does not say who has the version. |
| End it as unknown after its stall timeout | Not built. A repeat only looks for an unknown job, so it could never be finished under its id. |
| Let others pass it once its table has answered | Chosen. |

**Fix.** The turns ignore such a job. They only save races: the conditional write is what keeps commits apart, as it does between clusters.

**Cost.** A job that is claimed later may have lost its version. It is then checked against the winner, so an append commits, and a replacement can fail with a conflict. Until then it shows as running, and only `cancel --force` ends it.

**Test.** `an_unclaimed_job_lets_other_jobs_into_its_table`, in the leader's scripts.
