# B995: a repeat calls a later insert a replacement

**This bug is open.** It was found by a model's review of the manual. 8c22211a has it too.

**How it shows.** A job makes a table, and an `INSERT` adds a row. The job's repeat exits with 2, as the guarantees allow. But it says that the table "was replaced", and advises another `--job-id`.
The table still has all of the job's rows. Whoever follows that advice with `--replace` erases the insert.

**The cause.** Guessed: the refusal has one wording for any later version. The table's lineage could tell an edit from a replacement.

**The test** is `the_repeat_of_the_job_that_made_a_table_does_not_call_an_insert_a_replacement` in `cases_edits.py`, which is expected to fail.
