# L9: a result overwrote commits that it never read, or lay where a vacuum deletes it

## How it showed

A join of a Delta table into itself undid an append that came while it ran. With no cluster, a repeated `--job-id` committed again, and undid what
had been written since. An `--into` inside another Delta table was accepted, and that table's vacuum deleted the result.

## The cause

A job knew that it read its destination only if the two names were spelled alike, and then only if the client had listed the input for this very join.
The record of a job id was the commit's own entry or snapshot, which a clean-up removes. Nothing looked at the folders above a destination.

## The fix

- A listed table carries its *origin*: an identity that is the same under all of its names, and the version. A job that replaces rows conflicts with every change since
  the version that it read. It also fails if the log no longer shows those changes, or if the table is another of the same name.
- The cluster's own tables had the same flaw. A join that replaces its own input now fails if another job has replaced that table meanwhile.
- A commit leaves a receipt with the job's fingerprint and totals: a `txn` action in Delta, and a property in Iceberg. The fingerprint leaves out an input that is
  the destination, since the job's own commit changes that.
- A plain local folder keeps its jobs' ids in a hidden file, which is published by the same rename as the result. It is read just before that rename, under a lock on the folder.
- A result or an export inside any table with a log is refused with exit code 2.
- A commit's `engineInfo` is now `lazyjoin/VERSION`, because 0.1 takes a commit under the bare name for a whole table.

Two joins that each replace a whole table, and do not read it, still take turns, and the later one wins. That is the order in which they could have run.

## The tests

In `cli/tests/binary/table_logs.rs`: `a_replacement_keeps_the_commits_that_came_after_it_read_the_table_under_any_name`,
`a_job_id_commits_once_to_an_iceberg_table_whose_history_is_gone`, `a_join_of_a_table_into_itself_finds_its_own_commit_when_it_is_run_again`,
`a_job_id_commits_once_to_a_plain_folder`, `no_result_is_written_inside_another_table` and `release_0_1_does_not_take_an_append_for_a_whole_table`. In `catalog/tests/races.rs`:
`a_join_into_its_own_input_does_not_undo_a_commit_that_it_never_read`. The three cases of L9 hold.

`retries` in `writing.py` expected exit code 2 from a repeated job whose entry had been cleaned away. It now expects the earlier commit, and exit code 2 for other inputs.

## The cost

A join that replaces its own input now fails in races that it used to win. A few folders above the destination are listed before work starts. An Iceberg table gains
one property for each `--job-id` that a user chose. Manifests of attached tables have an optional field, `origin`, and the protocol and the coordinators' log have changed.
0.1 refuses to replace a folder that has the record of job ids. A job with a chosen id reads the first line of every entry that a Delta log still has, 16 at a time, to look for a commit of 0.1. That was not timed.

## The attempt to break it

An independent review ran eight joins with different ids into one plain folder at once, six times. All exited with 0, and in three of the rounds the record had lost one or two ids, which could then have committed again.
A join now holds a lock on the folder from reading the record until its rename, and one that found no folder replaces none. In six more rounds no id was lost. The test is
`a_join_that_replaces_a_plain_folder_keeps_the_id_of_one_that_was_publishing`. The cost is that a join waits, and says so, while any process has that folder locked.

- **A commit of 0.1 has no receipt, so its id could commit again.** 0.1 wrote the id as `userMetadata` in the commit's own entry. A job now looks there before it starts, and is refused with exit code 2,
  since 0.1 did not write the arguments by which a repeat could be told. A second review compared that fix with what 0.1's source writes, and found no fault. It reads one line of every entry in the log. Once a clean-up has removed the entry, the table has no trace of the id, and that stays a known issue.
  `a_job_id_that_release_0_1_committed_does_not_commit_again` demands the refusal before the clean-up, and is expected to fail after it.
- **The later of two whole replacements wins.** That was judged harmless. It applies only if the job does not read the table and every commit in between is a whole replacement by lazyjoin. The table is then
  exactly as if the job had begun after them, which is what `--replace` asks for, and their versions stay readable.
- A join with no cluster cannot replace a plain folder that it reads, since that is refused before it starts.

`retries` in `writing.py` is as strict as before: it still demands that no version and no file is added, and now also that the earlier commit is reported. P134 keeps every property that a table had, and the one that is added is the receipt.

## The ids of release 0.1

A later review narrowed what was left. A job with a chosen id already read every entry of the log to look for its own id. It now keeps the other ids of 0.1 that it meets, and its commit records each
in a `txn` action, `lazyjoin-0.1:ID`, which checkpoints keep. One commit records at most 1,000, the oldest first. `a_job_id_that_release_0_1_committed_does_not_commit_again` now demands the refusal after two clean-ups.
It was expected to fail there before. The cost is one more pass over the log's `txn` actions before such a job, and one action in the checkpoints for each old id. A job's logged `Output` has the ids after its earlier contents, and one without them is still read.

**No fix is possible for an entry that was cleaned away first.** In the source of 0.1, the job's name reaches the store in one place, `userMetadata` in the `commitInfo` of `objects/src/delta/commit.rs`. Folders and `txnId` have the job's number, which
is drawn at random. A checkpoint has no `commitInfo`. So take two tables that 0.1 wrote as the jobs `a` and `b`, and clean both: they differ in nothing that depends on the name. Running `a` must be refused on the first and is ordinary use on the second.
Refusing both would refuse every `--job-id` for ever on any table that 0.1 may have written, and after a replacement by another writer that is any table with a cleaned log.
`a_job_id_of_release_0_1_that_was_cleaned_away_unrecorded_does_not_commit_again` is expected to fail.

The source of 0.1 was searched once more for traces outside the log. A data file's path has the job's number and a serial, and the table's id is made from that number and the time. `leader/src/submit.rs` draws the number from the
leader's random generator, so no name can be checked against it. The crate that writes the footers never has the name. The cleaned entry is the only place that the name reached.

**The property of P134 has to stay.** A receipt in Iceberg must outlive the job's snapshot, and other writers do not carry a snapshot's summary forward. A tag would outlive it, but would keep that snapshot's files for ever.
A file beside the table is not written by the commit, so it could be there without the commit or the reverse, and `remove_orphan_files` deletes it. Without the property, P22 would end when the snapshot expires.

An independent review read the recording of these ids and found no fault. The changed test is stricter: it demands the refusal where it had expected a failure, and a new expected failure has the case that remains.
