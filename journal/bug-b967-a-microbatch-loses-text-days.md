# B967: a microbatch model loses its rows if its time is text

**Found by** a model that tested the release binary.

**How it shows.** With an `event_time` of text such as `2027-01-02`, dbt exits with 0 and the table is empty. Text with a time of day loses the rows of midnight, and those whose offset crosses a day.

**Cause.** dbt's filter on the input compares the text with `2027-01-02 00:00:00+00:00`, so such a row comes in the batch before its own. The adapter's `MERGE` casts the text to a time, so the row's own batch then deletes it.

**Fix.** The filter on the input casts the column to `TIMESTAMPTZ`, as the deletion does, so both mean the same rows.

**Test.** `test_a_batch_reads_and_replaces_the_same_times_of_text`.

**Cost.** Files can no longer be skipped by the statistics of a column of text.
