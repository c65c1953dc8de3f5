# B802 (open): a dbt unit test cannot stand in for a `location`

**Found by** an independent review by a model. The test fails, and says that its input does not exist.

**Cause.** dbt copies a source's schema and name into the fixture, but not its `external`, so the adapter looks for a table of the cluster. No fix was tried.

**Test.** In `python/dbt_tests/test_known_issues.py`, expected to fail.
