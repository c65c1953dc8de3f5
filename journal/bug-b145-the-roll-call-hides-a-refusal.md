# B145: the roll call hid why a worker could not retire

**Found by** a model that tried to break [the fix of K11](bug-k11-a-replaced-coordinator-answers.md), which had caused it. No release had it.

**How it showed.** A lone coordinator's workers had been shut down, and a table lay only on them. `retire --stopped` exited with 3, named no table, and advised itself or `--force` (2 runs of 2).

**Cause.** A retirement needs no roll call, since it is the way out of a failed one. Only its success had been exempted.

**Fix.** Its refusal is passed on too, and says that it rests on what this coordinator knows without its workers. It changes nothing, and shows no more than `status` does.
Keeping exit code 3 and adding the reason was considered. The client would still have retried until its timeout.

**Test.** The case `a_lone_coordinator_without_its_workers_says_why_they_cannot_retire`.
