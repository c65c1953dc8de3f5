# B960: after a killed `dbt retry`, the next one appends again

**Found by** a model that tested the release binary.

**How it shows.** A run fails before an append. `dbt retry` finishes the append, and gets SIGTERM during a later model. The next `dbt retry` exits with 0, and the rows are there twice. After Ctrl-C they are there once.

**Cause.** A killed retry writes no results, so the next one runs the same models. The append dropped its note when it ended, so nothing says that it has run.

**Fix.** A model's records stay until dbt has written the run's results. [The design](taking-over-a-dbt-run.md) has the rule. It costs the room of the kept rows until the run ends.

**Test.** `test_a_retry_knows_what_killed_runs_have_done_since_the_results` in `python/dbt_tests/test_faults.py`.
