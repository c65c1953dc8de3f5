# A3: a job id ran again once 10,000 jobs had passed

## How it showed

The documents admitted it. A scheduler that retried an old task would have made its table again, over a newer one.

## What caused it

The catalog forgot all about the oldest job when it had more than 10,000.

## The fix

A job's details are now also kept for as long as its table is on the cluster. When they go, a name that a user chose leaves a hash of
128 bits and how the job ended, for good. A request with that name is refused with exit code 2 and the kind `job_forgotten`.

Names that lazyjoin, its Python package or its Spark plugin make up are marked as such and leave no record, so they cannot fill the
catalog. Those that the command prints begin with their day. The catalog keeps the latest day of which it has forgotten one, and
refuses such a name from that day or earlier as a `--job-id`.

A catalog that `recover` rebuilds learns the jobs whose tables it finds from their manifests. For the others, the record of a drop or a replacement that each
witness syncs now comes with a second empty file, `spent/HASH-TRY`, for the name of the job that made that version. `recover` gathers those before it
restores anything. A list of earlier ids in each manifest was not chosen, since it would be lost with a table that is dropped.

## The tests

`a_job_id_never_runs_again_however_many_jobs_have_passed` and `the_catalog_does_not_grow_with_jobs_whose_names_nobody_chose`, in
`catalog/tests/names.rs`. `the_id_of_a_job_whose_table_was_replaced_does_not_run_again_after_a_recovery`, in `cli/tests/binary/recovering.rs`.

## What it cost

Each chosen id takes about 20 bytes of every snapshot for good. A request has a new field, which older manifests lack and need not have.
The details of jobs with no table are now also dropped when their requests exceed 8 MiB together. That [was a bug](bug-new-long-requests-end-repeats-early.md).
A drop or a replacement syncs one more folder on each worker, and the protocol and the snapshot have changed. Like a drop, a spent name is known only to the
workers that witnessed it, and each keeps the latest 20,000.

## The attempt to break it

An independent review read the records of names, and found no way to run an id twice while the catalog lives. It confirmed the gap after `recover`: the id of a job whose table had been replaced runs
again, over the newer table. The workers delete a replaced table's manifest, which is their only record of its id, so a fix needs a new record on the workers. That record was added afterwards.
The review's test is now a regression test, which also covers a dropped table and a second recovery.

A second review recovered an attached table and a join's result, dropped the one and replaced the other, restarted the workers, and recovered again. Both ids were refused.
Generated names counted towards a worker's 20,000 records too, so a busy cluster soon forgot the ids that users had chosen. A later review gave them a folder and a limit of their own, `spent-generated`,
which is one more kind of fact in the protocol. By reading, it also found that a worker at its limit would delete its newest records first once its clock had gone back far enough. A new record is now dated after all others.
The tests are `generated_job_names_stay_spent_without_taking_the_places_of_chosen_ones` and `a_new_record_outlasts_those_from_before_the_clock_went_back`.
