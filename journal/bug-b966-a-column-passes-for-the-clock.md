# B966: a column called `current_depot` makes a new run append again

**Found by** a model that tested the release binary.

**How it shows.** An append commits and its hook fails. A new `dbt run` of the same query on unchanged tables adds the rows again. With the column `depot` it does not.

**Cause.** `Note.new` takes every name that begins with `current_`, `now` or `today` for the clock. It also takes `://` in a comment or a text for a location.

**Fix.** A run that may have read the clock now compares the rows, as for [B800](bug-b800-a-new-dbt-run-repeats-an-append.md), which has the cost.

**Test.** `test_an_input_in_quotes_may_have_changed` in `python/dbt_tests/test_faults.py`, which now runs three nights where it had compared digests.
