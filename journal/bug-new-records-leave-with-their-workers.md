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

A second independent review tried those mends on real processes, and changed no code.

- A worker whose disk hung as it started wrote the records once the disk answered. One whose disk was full or failing did not try again when it was mended, and so goes without them until its next start or the next recovery.
  That matters only if every other worker loses them too. With two others that had them, the id stayed spent.
- With 19,000 records and all that the leader sends limited to 200 kbit/s, a load just after one worker's restart took 15 s instead of 0.2 s. That worker kept its session. When all three workers restarted at once, the first load failed with exit code 1,
  since its request got no answer. In one run, a load went through after 30 s. In the other, a worker was declared down and the second load failed too, and that run was ended after 29 s. So the records can cost time on a very slow link.

The first is now fixed. A worker keeps a list that its disk refused, and tries it again whenever it witnesses a change (`catch_up`). The cost is that list in memory, and one more look at the disk for each change until it is written.
The test is `earlier_records_that_the_disk_refused_are_written_once_it_is_mended`.

An independent review started a real worker on a full disk and mended it: after the next commit it had all six records, and without the fix it had none.
On disks with no free inode, the retry took the inodes that 40 drops had freed, and the next load exited with 3, so it now waits until 1,000 would be left; the same run then passed, and the records came once there was room, but no test shows that.
By reading, thousands of records could also hold up a witness, so they are now written in the background.

The slow link, and a disk that is wiped under a worker that keeps no manifest, are the known issue "Records of drops". [A later entry](pulling-the-records-of-drops.md) fixes both.
`earlier_records_return_to_a_disk_that_is_wiped_under_a_running_worker` is expected to fail for the wiped disk, and no test shows the slow link.

Its verdict is that the repeated command is sound. A client that has sent its request twice cannot tell that the forgotten job is not its own, so exit code 3 is right. Only that case gives both that code and the refusal's text, and a client that always doubted would never end the wait.
Without stalls, the first try exited with 2 after each of ten recoveries. `generated_job_names_stay_spent_without_taking_the_places_of_chosen_ones` had the same flaw, and failed once in 30 runs under stalls. It now makes the same check, which also demands more of the text.
Another independent review read that change, and found it as strict: the test still ends only on exit code 2, and any try that commits fails it.
