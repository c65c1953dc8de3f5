# B941: the retry of a microbatch `--full-refresh` left only the retried batches

**Found by** a model that tested the release binary. One batch failed, `dbt retry` exited with 0, and the rows of the batches that had succeeded were gone.

**Cause.** dbt retries only the failed batches, but still tells the first of them to refresh in full, so that replaced the table.

**Fix.** A retry takes no full refresh for a model of which the retried results show a successful batch. It costs nothing.

**Test.** `test_the_retry_of_a_full_refresh_keeps_the_batches_that_had_succeeded` in `python/dbt_tests/test_nights.py`.
