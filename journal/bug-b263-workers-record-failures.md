# B263: workers record failures, so that a recovery runs no failed id again

Code: `Fact::Failed`, `Catalog::unrecorded_failures`, `leader/cluster/log.rs` and `worker/store/records.rs`.

**The problem.** Exit code 1 promises that nothing will be published under a job's id. Only the log remembered that, so [after a `recover`](bug-b260-to-b263-the-fixes-to-stores.md#b263-the-promise-of-exit-code-1-said-too-much) a repeat of the id committed. `job-id-for` also began at `TASK.1` again.

**The fix.** A failure is one more kind of record, an empty file in `failed/`. It rides on the question by which workers already witness the failure's position, and it is final only once their quorum has that file.
It reaches absent and new workers as the records of drops do. `recover` hands the names to the catalog's list of forgotten jobs.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is it written? | With the position, before the entry is settled. A record of a failure that the log then lost does no harm, since a manifest or a record of the job's commit overrules it. | After the term is confirmed, as for drops. That is one more round trip and one more sync for each failure, and a third kind of round while a commit waits for room. |
| What if the result is in a store? | The recalled state is `Stopped`, which never runs again and is reported as unknown. | To call it failed. No worker has a record of a commit to a Delta table, whether it came after a lost failure or from another cluster. |
| Where is it kept? | In two folders of its own, for chosen and for generated ids. | Among the spent ids, as first proposed. A storm of failures would push out the ids of committed jobs. |
| What if the disk is full? | Failures may take 16 of the 64 spare files. Beyond that the worker answers `SyncedWithoutFailures`, and is still a witness of all else. | To fail the whole question. Jobs fail most on full disks, and the record of such a failure would then block the drop that makes room. |

That last answer needed a command of its own, `WitnessedWithoutFailures`, since `Witnessed` confirms every failure before it and must keep its effect.

**Cost.** Each failure costs every worker one empty file and the sync of its folders, before the client is told. No message is added. The catalog keeps up to 10,000 more records. None of this was timed.
The new folders void each worker's receipt once, so after the upgrade it takes over the failures that the catalog still knows.

**Tests.** `the_id_of_a_job_that_failed_does_not_run_again_after_a_recovery`, also after every disk has been replaced; `a_failure_is_final_only_once_witnesses_have_recorded_its_name`; `failures_on_a_full_disk_leave_most_spares_to_drops`.

The audit's first run with this fix reported 14 violations of P37, since its checker knew only `no_such_job` as the answer about a failed id after a recovery. It now takes the new answer, and calls the old one a violation if the failure was final. That record has six such failures, and passes.
