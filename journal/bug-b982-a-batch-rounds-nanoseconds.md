# B982: a microbatch rounds nanoseconds into the next batch

**Found by** a model that tested the release binary.

**How it shows.** A row whose `event_time` is `23:59:59.999999999`, as pandas' `Period.end_time` gives, comes in the next day's batch. Of three such days the table gets two. Running the second day again deletes its row and doubles the first day's. dbt exits with 0.

**Cause.** The fix of [B967](bug-b967-a-microbatch-loses-text-days.md) casts every `event_time` of an input to `timestamptz`, which rounds. The batch's `MERGE` deletes by the exact time. That cast also fails every batch if a column of text has one empty value.

**Fix.** A row whose rounded time lies exactly on a bound is decided by its text, whose cast cuts the nanoseconds off. The rounded time is still compared first, so that files are skipped. Rounding on both sides was the other way, but a model that groups by day would then get a day's last row in the next batch.

**Test.** `test_the_last_nanosecond_of_a_batch_is_its_own`.

**Cost.** A second cast in the filter. A text that is no time, even an empty one, fails the model by name, where it used to be left out.
