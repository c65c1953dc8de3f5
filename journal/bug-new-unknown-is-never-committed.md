# A job that had ended as unknown was never reported committed

This bug has no number. It broke P65.

## How it showed

An independent review compared the promises with their first texts. After `cancel --force`, or a day's outage of the store, a Delta or Iceberg job ends as
`unknown`. If its write had landed, or landed later, a repeat still exited with code 3, for good. It never wrote twice.

## What caused it

[The fix of A6](bug-a6-a-job-past-its-intent.md) made `unknown` final. A repeat attached to that record, and nobody asked the table again.

## The fix

A repeat with the same arguments has a worker read the table, in `leader/src/objects/searches.rs`. If the table has a receipt or a snapshot with this very job's id, the leader logs
`Settle`, and the job is committed from then on. Any other answer, or none within the repeat's stall timeout, leaves it unknown, since the write may land yet.
The request commits nothing, and the job never runs again.

## The tests

`a_repeat_reports_the_commit_of_a_job_that_had_ended_as_unknown`, in `cli/tests/binary/table_logs.rs`, repeats a Delta and an Iceberg job before and after the write lands.
`a_repeat_of_an_unknown_job_only_looks_and_settles_it_only_on_its_commit` is in `leader/tests/scripted/objects.rs`.

## What it cost

The protocol has a new storage request and a new response. No stored type has changed, but `Settle` now applies to an unknown job too. While the store is down, such a repeat takes its stall timeout
to exit with code 3, where it took no time. What such a job uploaded and did not publish stays until a vacuum.

`lazyjoin job ID` does not look, and neither does a repeat after 10,000 later jobs, which is refused as one that may have committed.

## The attempt to break it

An independent review broke it for Iceberg in a folder, where a commit is a metadata file and then a new version hint. If the job had been stopped between the two, the repeat exited with code 0
and left the hint as it was. A reader that goes by the hint then saw the old rows, or no table at all. An older path had the same fault: a command with no cluster that was killed there, and run again with the same
`--job-id`. Now every path that reports a commit brings the hint up to date first. So such a repeat may need the right to write the hint.

The tests are `a_repeat_that_finds_an_unknown_jobs_commit_in_a_folder_shows_it_to_readers_of_the_hint`, which also covers a generated name, and
`a_retry_that_finds_an_earlier_commit_in_a_folder_shows_it_to_readers_of_the_hint`. Both failed for lack of a hint before the change, and passed ten times after it.

Nothing else broke. A search with no worker ends with code 3, and two new scripted tests cover its timeout, and a race of two repeats, a cancel and a failover. The simulator's sample of seeds passes, but no job ends as unknown in it,
so it never searches. By reading, only a receipt or a snapshot with the job's own random id settles it, so a rival's commit or a remade table cannot, and a late write into a cleaned part of a Delta log is not read.
A search does not check the commit's data files. If a vacuum deleted them before a late write landed, the job is reported committed, as its table's log says.

A second review broke the hint in two ways. A dry run of such a repeat wrote it, and now does not, which took one more field in the request to the worker (`a_dry_run_of_a_repeat_leaves_the_hint_as_it_is`).
And a write of the hint that arrived after its sender had died put an older number back, which hid a later, confirmed commit from readers that go by the hint (`a_write_of_the_hint_that_arrives_late_hides_no_later_commit`).
The hint is now written on the condition that it is unchanged, which costs two more requests for each commit. Both tests failed before these changes, and passed ten times after them.
If that write fails and the hint is unchanged, it is made again with no condition, because HDFS and shared folders have none for an existing file. There a writer that is paused before its write, and dies right after it, can still
put an older number back until the next commit or repeat. lazyjoin and Spark look past the hint. The first review's changes to tests only moved code into functions.

A third review read the conditional write, and found no order of writers in which it puts an older number back. It saw the test of the late write fail on a build from before it, and that of the dry run fail without its check. It ran no race of its own.

## Stores with no condition

The late write is now stopped in those stores too (`iceberg/write/hint.rs`). A writer puts its number in a file with a name of its own, checks that no later version exists, deletes the like files of earlier versions, and renames its own to the hint.
A late writer's file was there before any later version was. So whoever puts a later version in the hint has deleted that file first, and the late rename fails. This needs no lock and no clock, and a writer that has died holds up nobody.
A commit whose hint cannot be written in five tries is now tried again, where it used to be reported.

`a_late_write_of_the_hint_hides_no_commit_in_a_store_that_cannot_replace_on_a_condition` was an expected failure, and its first half now passes. `a_late_writer_puts_no_older_number_back_in_a_shared_folder` uses a real folder.
Each commit to such a store costs a listing of `metadata/`, a rename and a few more reads. A writer that dies may leave a hidden file of a few bytes there until the next commit.

An independent review ran it on a real HDFS name node. After two commits, twelve appends raced, four at a time. All succeeded, and the hint was 14. A late writer was not staged there.
Of eight files planted in `metadata/`, the writers deleted those whose paths merely began like an earlier staged file's, such as `.staged-hint.1.dead`. Only the exact form of the name is deleted now (`no_other_file_is_taken_for_a_staged_hint`).
By reading, a store with no condition must now also allow deletions in `metadata/`. The late-hint test and `a_repeated_attach_notices_a_rewrite_of_the_same_size` both demand more than they did, and both fail without their fixes. So does the test in a shared folder.

## A conditional write that keeps failing

In a store that has the condition, a writer whose conditional write failed through all its retries took that for a store with none, and renamed. In S3 a rename is a copy, which has no condition and can land late.
Now only a refusal of the condition leads to the rename. Any other error is returned, and the commit's report waits until the hint can be written. So an outage that hits only the hint can end in exit code 3.
The test is `a_conditional_write_of_the_hint_that_keeps_failing_is_not_made_without_its_condition`. An independent review read how HDFS and shared folders refuse the condition, found that both still reach the rename, and ran the tests of the hint. Nothing broke.

## The counts of matches

An audit found that a job which was settled late had no counts of matches, against P121. The catalog dropped its summary when it ended as unknown. It now keeps the join of such a job, summary included, until it is settled
or 50 later jobs have ended. No stored type has changed, and the cost is at most 50 more plans and ledgers in the catalog. `a_repeat_reports_the_commit_of_a_job_that_had_ended_as_unknown` now demands the counts, and failed before.

After those 50 jobs, or where there is no record of the first run, only the table is left, and its receipt has no such counts. Adding them would change what every commit writes, and was not tried.
That is the known issue "Lost counts", and `a_repeat_with_no_cluster_reports_the_counts_of_matches` is expected to fail.

An independent review broke the fix for a job that had lost a race in a catalog, and ended as unknown because an earlier request might still land. That job has no intent, so it still lost its counts,
and its summary now said wrongly that an earlier run had committed and nothing was added. A job that is settled late now takes its sealed summary, with or without an intent (`catalog/src/intents.rs`). That costs nothing.
`a_job_whose_write_lands_after_it_had_lost_its_race_keeps_its_summary` failed before, with that warning.

The review also had 0e7bf43 commit one job, end another as unknown, and restart. The new build started on those disks, reported both jobs as before, answered their repeats with exit codes 0 and 3, and committed a third.

## What is still open

Another program, such as Spark, deletes no such file when it commits. So a late rename of lazyjoin can still put the hint back behind that program's commit, as a late write of that program can behind any commit.
No atomic replacement can prevent it: these stores rename without looking at the target, and the other program takes no lock that would keep it out between a check and the rename.
The second half of the test above is expected to fail for this.

No fix is possible. The hint can be changed in four ways, and a pause may come between any check and the change:

- A rename over the hint succeeds unless its source is gone, and the other program touches no file but the hint, its own temporary files and the next version's.
- A deletion and then a creation-if-absent fail only while a hint exists. The deletion has no condition, so both can come after the other program's hint.
- A write through a handle that was opened before the check would miss a hint that has been replaced. But HDFS cannot overwrite in place, a reader could see half of such a write, and a program that itself writes in place keeps the same file.
- Never writing the hint would hide every commit of lazyjoin from the same readers.

And whatever lazyjoin does, the other program's own late write has the same effect.

## A repeat that cannot be judged

A repeat of a committed attach, whose files could not be compared, said both that the job "may or may not commit" and that it "committed earlier". It now says only the second, with the same exit code and `error_kind`.
`a_repeated_attach_notices_a_rewrite_of_the_same_size` checks that.

A last review read the change to `settle_late`, and found no fault. It changes only which summary is reported, and not whether a job counts as committed.
