# B802: a dbt unit test could not stand in for a `location`

**Found by** an independent review by a model. The test fails, and says that its input does not exist.

**Cause.** dbt copies a source's schema and name into the fixture, but not its `external`, so the adapter looks for a table of the cluster.

**Fix.** The adapter finds the source itself in the project's manifest, and takes the columns from there. It costs one listing of the location.

**Test.** `test_a_unit_test_can_stand_in_for_a_location` in `python/dbt_tests/test_adapter.py`.
