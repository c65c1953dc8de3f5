# B984: `dbt retry` did not know its note if `--vars` had a date

**Found by** a model that tried to break the fix of [B800](bug-b800-a-new-dbt-run-repeats-an-append.md). The retry appended the night again.

**Cause.** The note had a digest of the variables. YAML gives the run a date, and the retry gets text back from the results.

**Fix.** Both take the digest of the variables as JSON. It costs nothing.

**Test.** `test_a_repeat_is_known_though_its_rows_would_differ` in `python/dbt_tests/test_faults.py`.
