# B43: a repeat of a committed job exited with 1

**Found by** a model that tested tables in stores. After exit code 3, the advised repeat exited with 1 while the store was down. A cluster that had taken the job said so even afterwards.

**Cause.** A stalled listing or preflight check failed the job before anyone had looked for its name in the table. A later search accepted only the receipt of the cluster's own run.

**Fix.** This concerns a chosen `--job-id` and a Delta or Iceberg result.

- A command that cannot start its job asks whether the job exists by now, and otherwise exits with 3 in place of 1.
- A job that stalls before its table has answered ends as `TableUnasked`. That exits with 3, and [leaves the name open](bug-b42-a-refusal-became-the-outcome.md), so the same command later finds the commit or runs the join.
- A repeat of a failed job accepts another run's receipt if its fingerprint fits, and exits with 2 if it does not. That corrects the failures that 48ea14f5 has recorded.

Ending the job with the existing unknown outcome was considered. That outcome never runs again, so a first run during an outage would have exited with 3 for ever.

**Left as it was.** A job that is cancelled, or that the store denies, before its table has answered is recorded as cancelled or failed until a repeat finds the commit.

**Cost.** A first run with a chosen id also exits with 3 during an outage, since it cannot know that it is the first.

**Tests.** `a_chosen_id_is_not_reported_as_failed_before_its_table_was_asked` and `a_repeat_of_a_failed_job_finds_the_commit_of_a_run_elsewhere`, in `cli/tests/binary/earlier_runs.rs`.

A model that reviewed the simulator's oracle found both of its changes weaker than before. It now accepts `TableUnasked` only for a job into a store that has no layout yet, and lets a name run again only after it has itself seen that failure.

Another model ran 135 commands of rival and killed clients through outages, and each table got exactly one append. It found one form that is open, and has no test: if a job fails on the cluster and then commits with none, the cluster's repeat exits with 1 while the store is down.
It judged the oracle as strict as before for jobs. For a stage, the oracle should look at its owner's layout, and does not.

## A failure that the table could not confirm

That open form is fixed. The search let a recorded failure stand if the table could not be asked, because the same bad credentials may have caused both. It now exits with 3 and gives both reasons.
Only a job that was refused with exit code 2, and whose table refuses again, still exits with 2. The cost is that the repeat of a truly failed job also exits with 3 during an outage.
`a_repeat_of_a_failed_job_finds_the_commit_of_a_run_elsewhere` now has the outage. It also cancels at a later gate, since the gate for uploads turned out to hold the job's first look at its table.
