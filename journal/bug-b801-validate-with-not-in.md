# B801 (open): a validated dbt append cannot filter by `NOT IN`

**Found by** the model that fixed B691. With `validate` or `max_unmatched`, a filter `not in (select id from {{ this }})` fails on the second night, and changes nothing.

**Cause.** Those checks need a statement with one join, and the filter is another. The adapter can put only a scalar subquery's value in its place. The planner would have to know which join is to be checked.

**Test.** In `python/dbt_tests/test_known_issues.py`, expected to fail.
