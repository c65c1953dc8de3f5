# B995: a repeat calls a later insert a replacement

**Found by** a model's review of the manual. 8c22211a has it too.

**How it showed.** A job makes a table, and an `INSERT` adds a row. The job's repeat exited with 2, as the guarantees allow. But it said that the table "was replaced", and advised another `--job-id`.
The table still had all of the job's rows. Whoever followed that advice with `--replace` erased the insert.

**The cause.** The refusal had one wording for any later version.

**The fix.** If the table's lineage has the job's version, the repeat says that the table was "changed by later jobs, whose work a new run would erase". It still exits with 2, and still names `--job-id` as the way to run again. It costs nothing.

**The test** is `the_repeat_of_the_job_that_made_a_table_does_not_call_an_insert_a_replacement` in `cases_edits.py`.
