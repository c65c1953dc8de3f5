# The records of drops and job ids left with the workers that had witnessed them

## How it showed

In a random run of faults and operators' commands, workers were retired or wiped one at a time, and the coordinators were later recovered. A repeat of an old `attach --replace --job-id` then ran again,
and replaced the table's latest version. In the same way, a dropped table came back once every witness of the drop had been retired, from the manifest on a worker that had been away.

## What caused it

Copies and manifests are made again when a worker goes, but a record of a drop was written only while the drop was new. So a cluster that renewed its workers lost them all, with no fault at all.

## The fix

A worker that arrives with an empty disk is sent the records that the catalog remembers, up to 20,000, with the latest drops first. It is sent only those that a majority has already recorded, so none can
precede the manifest of a replacement. It writes them in the background and uses no spare file for them, so a full disk still joins the witnesses.

## The tests

`the_record_of_a_replacement_outlasts_every_worker_that_witnessed_it`. The experiment with the dropped table now leaves it out.

## What it cost

There is one new order, of up to about 500 kB, and a new worker makes up to 20,000 empty files. The time was not measured. Nothing waits for them, so a worker that is killed just then goes without the rest.

## The attempt to break it

An independent review put each of three workers back on an old disk, one at a time, and then lost the coordinator. Those disks had marks, so they were sent nothing. After `recover`, an old `load --replace --job-id` ran again and replaced the later version.
The records now go to every worker that has just started, to all at the end of a recovery, and to one that reports a lost manifest, whose disk may have been wiped under it. That also mends a worker that was killed while it wrote them.
The tests are `the_record_of_a_replacement_outlasts_workers_that_go_back_to_old_disks_in_turn` and `the_earlier_records_go_to_all_after_a_recovery_and_once_to_a_worker_that_loses_manifests`.
The cost is that order at each start of a worker: nothing without drops, and up to 200 MB from the leader if 400 workers start at once after 10,000 drops. That was not measured.

By reading, the latest records were written first, and so were the first to be forgotten once a worker had 20,000. A worker now writes only what it lacks and has room for, and dates those files so that they are forgotten before its own, earliest first.
The test is `records_that_were_taken_over_displace_none_and_the_earliest_is_forgotten_first`.

A table that was dropped and made again, and the id of a refused join, were judged rightly after every worker had been wiped in turn and the catalog recovered.
A worker that keeps no manifest, and whose disk is wiped while it runs, gets the records only at its next start. With three keepers that were wiped in turn as they ran, the id stayed spent.
A wiped worker of 16 MiB had 20,000 records within half a second, and stayed within its bound. Slow links were not run. The process tests and the scripted one failed with their fix switched off.

`the_record_of_a_replacement_outlasts_every_worker_that_witnessed_it` failed once in five runs under stalls. The client had sent its request twice, and so rightly exited with 3, since its own first copy could have been the job that committed.
That test and `the_id_of_a_job_whose_table_was_replaced_does_not_run_again_after_a_recovery` now repeat the command in that case. Every try must name the committed job, and the last must exit with 2. They then passed ten runs of ten under stalls.
