# B985: `dbt retry` appends a day again once another day has run

**Found by** a model that tested the release binary.

**How it shows.** Day 1 of a backfill commits and fails in its hook. Day 2 passes, with its own `--target-path`. `dbt retry` of day 1 then appends its rows again, and exits with 0.

**Cause.** A table has one note. `Attempt.begin` replaces it and drops the kept rows, although their attempt was never reported.

**It is open.** Its expected failure is `test_a_retry_knows_its_rows_after_another_day_has_run` in `python/dbt_tests/test_known_issues.py`.
