# `a < b IN (SELECT ...)` was read as `(a < b) IN ...`

A model that reviewed the release from its manual found it. DuckDB reads `a < (b IN ...)`. Only `IN` with a list had a guard against that, so the statement gave other values and exited with 0.
A sweep over pairs of operators then showed the same for `= ANY` and `<> ALL` after a comparison, a `BETWEEN` or another such test.

All are now refused, as for a list, and brackets say what is meant. The cases are in `what_is_not_supported_or_not_valid_is_refused_by_name`.
