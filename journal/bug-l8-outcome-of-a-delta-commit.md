# L8: a Delta commit misjudged its own outcome

## How it showed

A write to the log landed without an answer, and a gateway answered the next read of that entry with a page of its own. The join took that for
a rival's entry, failed, and deleted the files that its commit names. When another writer had checkpointed the table and cleaned its log, a job
wrote into the gap and reported a commit that no reader sees, or else never ended.

## The cause

The code knew two outcomes, and judged by one object. Whatever was not the job's own entry was a rival's, and a missing entry meant a free version.

## The fix

There are three outcomes, and all that is not proof is an error, after which the leader asks again.

- A worker writes only if the listing of the log, checkpoints included, ends just before the intended version. It checks the job's files again first.
- Then it reads who has that version, even if its own write succeeded. The entry counts only if its first line parses as an action and no checkpoint covers it.
- Otherwise the table's state decides. Each commit carries a *receipt* in a `txn` action, which checkpoints keep. It is dated in the year 9999, so that
  `delta.setTransactionRetentionDuration` does not drop it.
- `delta_kernel` reads an empty body, or any JSON object, as a commit that changes nothing. So an entry whose size is not the listed one is refused, for inputs too.

Iceberg had siblings. Any success from a catalog counted as a commit, and now the answer or the table must show the snapshot. A dropped table, and a
history with a sequence number unaccounted for, no longer prove that the job lost.

## The tests

In `cli/tests/binary/table_logs.rs`: `an_answer_that_is_no_log_entry_is_not_taken_for_a_rivals`, `an_answer_that_is_no_log_entry_is_not_read_as_an_empty_commit`,
`a_write_that_lands_where_a_version_was_cleaned_away_is_no_commit`, `a_commit_is_found_after_its_entry_was_cleaned_away_and_old_transactions_have_expired` and
`files_that_are_vacuumed_after_the_intent_are_not_committed`. The four cases of L8 hold.

## The cost

A commit takes two more listings of the log, one of the job's folder, and one more read. That was not timed. The `appId` of a job's `txn` action has a new form, and
each stays in the table's checkpoints for good, at about 100 bytes. A write that lands in a gap stays there as a stray entry, below the checkpoint at which readers start.

## The attempt to break it

An independent review read how Delta and Iceberg commits decide their outcome, and found no answer that is wrongly taken for proof. It made no new case against a store.

The simulator's oracle gained a check, that no job ends as unknown there, and lost none. `files_that_are_vacuumed_after_the_intent_are_not_committed` could have failed on a slow machine, if the join's stall timeout
ended while the files were being deleted. It no longer needs the join to be running then.

The three planted bugs that the fix had moved were run, and each is caught while the sound code passes: `publish-before-the-witnesses` by 339 of 400 seeds, `take-a-timeout-for-a-lost-race` by 14, and `disown-a-delta-commit` by its chaos run.

A second review checked the change to `files_that_are_vacuumed_after_the_intent_are_not_committed`. It still waits for the refused request, and demands exit code 3 and an empty history, so it is as strict.

A third review asked whether P65 can do without its outcome that "stays unknown for good". It cannot. If the log is deleted while the answer to the write is lost, the store and the cluster are in the same state whether or not
the write had landed. A second record in the store would not help, since it is not written by the same request. The review also found that [an intent could be applied to another table](bug-new-an-intent-and-another-table.md).
