# B962: `dbt retry` merges again, and repeats hooks

**Found by** a model that tested the release binary.

**How it shows.** A merge model commits its first night and one hook, and its second hook fails. After `dbt retry`, the row with a null key is there twice, and so is the row of the first hook.

**Cause.** A merge is resumed only if its query has the same text. `is_incremental()` has turned true, so the text differs.

**Fix.** A retry never writes again what its attempt has committed, whatever the query's text. [The design](taking-over-a-dbt-run.md) has the rule.

**Cost.** A merge model that is mended between a failed hook and the retry needs a `dbt run` for the new query to take effect.

**Test.** `test_a_merge_is_not_repeated` in `python/dbt_tests/test_faults.py`.
