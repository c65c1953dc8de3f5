# B160: a repeat with `--replace` is told to pass `--replace`

A model that audited the cluster found it. A job id was not bound to that flag. So a join into an existing Delta or Iceberg table that was refused for lack of it, and is run again with it under the same id, gets the first refusal again. No row is harmed.

**Cause.** `JobRequest::has_arguments_of` left the flag out, so the second command counted as a repeat and got the first one's outcome. It also let two commands with one id both exit with 0, though only one might replace the table.

**Fix.** The flag is compared like every other argument, as a table's receipt already did. The second command exits with 2, and is told to choose another `--job-id`.
To let it run under the old id was rejected: that id has an outcome, which never changes.

**Cost.** A script that adds `--replace` only to its retries now gets exit code 2, where it got the first run's outcome. It must repeat the command as it was.

**Tests.** `a_repeat_with_replace_is_not_told_to_pass_replace` and `a_job_id_is_bound_to_replace`, in `cli/tests/binary/outcomes.rs`. Both failed without the fix. The audit no longer takes two such commands for one.
Three tests of the catalog and the leader had helpers that added the flag to the first run alone. Their repeats now have it too, and their assertions are the same.
