# B980: a new run appended a sum of doubles again

**Found by** a model that tried to break the fix of [B800](bug-b800-a-new-dbt-run-repeats-an-append.md). After a failed hook, the same `dbt run` on unchanged tables doubled the rows.

**Cause.** That fix had made equal rows the only sign of a repeat, and such a sum has other last digits each time.

**Fix.** The same text over the same versions of its tables, with no clock and no location, is a repeat again. A doubt there now only leaves the decision to the rows.
Such a model over rebuilt inputs is still taken for a new night. It costs a listing of the tables.

**Test.** `test_a_repeat_is_known_though_its_rows_would_differ` in `python/dbt_tests/test_faults.py`.
