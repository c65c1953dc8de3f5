# B986: a new `dbt run` adds the same rows again if they pass the model's filter

**Found by** a model that tested the release binary.

**How it shows.** After a failed hook, a new run adds exactly the same rows in two cases. One is the first night of a model that mentions `is_incremental`. The other is a filter on `this` that lets the model's own rows through, such as `day >= (select max(day) from this)`. `dbt retry` is safe.

**Cause.** Neither model stores its rows first, so the new run has nothing to compare with.

**It is open.** Its expected failure is `test_a_new_run_knows_the_same_rows_of_a_filtered_first_night` in `python/dbt_tests/test_known_issues.py`.
