# B942: a hook's `CREATE OR REPLACE` in another case made a second table

**Found by** a model that tested the release binary. After `create or replace table AUDIT`, queries went on reading the old `audit`.

**Cause.** Queries ignore a name's case, and `--into` does not. Only `DROP` looked for the cluster's spelling.

**Fix.** Both look it up in one place. It costs a listing of the tables for each such statement.

**Test.** `test_a_hook_replaces_a_table_in_any_case` in `python/dbt_tests/test_names.py`.
