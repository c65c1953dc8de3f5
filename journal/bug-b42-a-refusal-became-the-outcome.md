# B42: a refused repeat was recorded as its job's failure

**Found by** a model that recorded clients' requests. After `recover`, a repeat with a changed input was rightly refused. `job` then said "failed" and "nothing was published" of a job that was in its table.

**Cause.** The cluster had forgotten the id, so it started a job, and logged the table's refusal as the outcome. That also bound the id to the wrong arguments, so the right command was refused too.

**Fix.** A run that its table refuses for its name *leaves the name open* (`Failure::leaves_name_open`). `job`, `jobs` and the page show it as unknown, and the next command with that id
takes its place and asks the table again. The refused command still exits with 2. A client that follows a job checks that a successor has its own arguments.

A new kind of outcome was considered. Reading the stored failure in this way needs no new command, and also corrects the records that 48ea14f5 has left.

**Cost.** Each such repeat lists its inputs and reads the table again.

**Test.** `a_refused_repeat_is_not_recorded_as_the_outcome_of_a_forgotten_job`, in `cli/tests/binary/earlier_runs.rs`.

Two models that tried to break the fix found forms that are open, and have no test. After `recover` and a changed input, a build from before the second half of this fix still said `failed`, which was not run again. And a job that failed a check stays `failed` after the same command, on a mended input, has committed with no cluster.

## The forms that were left

Both had one cause: the failure of one run was shown as the outcome of its id, with no word from the table.

- **Cancelled, denied or refused before the table answered.** The catalog now marks such a job `is_table_unasked`. `job`, `jobs` and the page show it as unknown, and `cancel` and the waiting command exit with 3 in place of 0 and 1.
  The next repeat's search settles it or clears the mark. To leave the name open was rejected, since a scheduler's retry would then run a cancelled job. To wrap the failure in a new kind would have changed `error_kind` and exit code 2.
- **The table has the name with other inputs.** The search used to refuse the repeat and leave the record. It now logs `Reopen`, which leaves the name open. The same command then lists its inputs and asks the table like a first run.

**Cost.** A `cancel` in the moment between a submission and the table's first answer exits with 3, though the job has stopped. The chaos run in S3 therefore repeats such a job before it judges it, by the same rules.
`job` itself reads no table, so a job that failed here after its table had answered stays `failed` until it is repeated here. Failures in a stored snapshot have no mark.

**Tests.** In `earlier_runs.rs`: `a_job_that_is_cancelled_before_its_table_has_answered_is_unknown_until_a_repeat_asks`, `a_repeat_that_the_store_denies_is_not_recorded_as_the_failure_of_a_forgotten_job`
and `a_job_that_failed_a_check_does_not_stay_failed_once_a_mended_input_has_committed_elsewhere`.

## Review

A model that reviewed it, by reading, found that the chaos round for tables in S3 had become weaker. It repeats a job that was cancelled before its table had answered, and would have accepted a commit by that repeat. It now demands that the job ends as cancelled.

## `job` reads the table

The last form was a job that had failed here and then committed elsewhere, which `job` went on showing as failed. `job` now [looks in the table](bug-k12-two-copies-of-a-cluster.md#a-look-before-every-failure) first.
It shows `committed` if the same command has committed, and `unknown` if one with other arguments or inputs has. A `cancel` before the table's first answer asks it too, and so exits with 0 again if the store answers.

`jobs` and the page read no table, since one list can name a thousand. They show what the last look has found. So does `job` while the store is down: it cannot then tell a table with that commit from one without, and must say `failed` of the second.

**Test.** `job_does_not_show_a_job_as_failed_that_has_since_committed_elsewhere`, in `earlier_runs.rs`, which got `cancelled` without the fix.
