# B961: `dbt retry` repeats the append of a killed run

**Found by** a model that tested the release binary.

**How it shows.** A run fails. A second `dbt run` commits an append that reads the clock, and is killed in its hook. `dbt retry` appends the rows again, although their note is there.

**Cause.** The stored results are still those of the first run, which the note does not list. So `Note.is_repeated_by` takes the retry for a new run.

**Fix.** A note also lists the invocation whose results its run found, since those are what is retried if the run dies. [The design](taking-over-a-dbt-run.md) has the rule. It costs one reading of that file.

**Test.** `test_a_retry_knows_what_killed_runs_have_done_since_the_results` in `python/dbt_tests/test_faults.py`.
