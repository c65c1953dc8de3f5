# B982: a microbatch rounds nanoseconds into the next batch

**Found by** a model that tested the release binary.

**How it shows.** A row whose `event_time` is `23:59:59.999999999`, as pandas' `Period.end_time` gives, comes in the next day's batch. Of three such days the table gets two. Running the second day again deletes its row and doubles the first day's. dbt exits with 0.

**Cause.** The fix of [B967](bug-b967-a-microbatch-loses-text-days.md) casts every `event_time` of an input to `timestamptz`, which rounds. The batch's `MERGE` deletes by the exact time. That cast also fails every batch if a column of text has one empty value.

**It is open.** Its expected failure is `test_a_batch_has_its_last_nanosecond` in `python/dbt_tests/test_known_issues.py`.
