# True outcomes: exit code 1 only for a failure that is final

**The problem.** Three bugs had one shape. A command exited with 1, which says that nothing was published, and its id committed all the same.

| Bug | Why the failure was not final |
|---|---|
| [B98](bug-b98-a-failed-job-commits-later.md) | No worker had recorded it, and the coordinators then returned on older disks. |
| [K12](bug-k12-two-copies-of-a-cluster.md) | The job's table had not answered, and a restored copy of the cluster had committed there. |
| [K11](bug-k11-a-replaced-coordinator-answers.md), in part | Copies of all coordinators had taken the workers, and the originals failed the job for lack of them. |

An operator who trusts exit code 1 runs the night again under a new id, and an append then lands twice.

**How we knew.** Each had a test that was expected to fail, and a proof that no fix exists. We had narrowed B98 four times and K12 three times, each time by exempting one more kind of command from exit code 1.
The leader already knew of both doubts, and sent them to the client as `is_unwitnessed` and `is_unchecked`. The client ignored them for the command that had started the job.

**The wrong guess.** Every proof assumed that "it fails with an explicit error" means exit code 1. A model that triaged the known issues noticed that. Exit code 3, with the failure's own message, is as explicit, and it is true.

## Options

| Option | Outcome |
|---|---|
| Keep exit code 1 for the first command | The bugs stay. |
| Exit with 3 only if the user chose the id | This was the triage's proposal. But a generated id is printed, and the manual advises repeating it, so B98 stays for those. It also keeps a special case. |
| The same, and let only its own process resume a job with a generated id | Worked through on paper. A backup from before the submission knows nothing of the id, so the repeat is a new job and commits. |
| Wait for the witnesses or the table before telling | A job would hang for as long as its workers are down. |
| Exit with 3 whenever the leader has a doubt | Kept. |

The rule is now one function, `JobStatus::doubt`, which the job's command, a load, `job` and `cancel` share. It replaced four conditions that differed from each other, and the field `is_repeat`, which only served the exemption.

A refusal of bad input still exits with 2. It is true of that command whatever becomes of the id, and a repeat with the same input is refused again.
A job with a generated id is not doubted for its table, since no other cluster can have been given that id before.

## What it costs

- A job that fails because over three fifths of the stable workers are down exits with 3, and its state is `unknown` until they return. Nothing could be run again before then anyway.
- A `--job-id` into Delta or Iceberg exits with 3 if its store is down when it fails, and so does its `cancel`. So does one whose table needs more than 10 s, or a quarter of the stall timeout, to be read.
- No message is added and nothing waits longer. A join with no cluster, and a cluster of only ephemeral workers, have no witnesses to lack, and exit as before.

## Tests

The two expected failures are now plain tests: `a_join_that_a_repeat_can_still_commit_does_not_exit_with_1`, and `a_job_whose_store_is_down_is_not_reported_failed_after_a_restored_copy_has_committed_it`.
`a_join_that_exited_with_1_does_not_commit_for_a_repeat_on_old_disks` holds the other half: with one witness up the code is 1, and old disks cannot undo it.
Tests that demanded exit code 1 with every worker or the store down now demand 3, the same cause and the reason for the doubt.
