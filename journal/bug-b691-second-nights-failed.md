# B691: eight dbt models built on their first night, and failed on the second

**Found by** an independent review by a model. Their columns had lists, structs, only nulls or another unit of time. One had `validate` and the usual filter on `this`.

**Cause.** The adapter cast each column to the name of the table's type, though SQL has no name for some, and one name for several units. And the filter is a second join, which `validate` refuses.

**Fix.** A column is cast only to a type with a name, and the write converts the others. A column with too little room is widened in [the copy](bug-b676-a-failed-model-dropped-a-column.md), which takes each type from the table or the query.
Under `validate` and `max_unmatched`, a scalar subquery of `this` is run first, and its value takes its place.

Only an append converts to a list or a struct, so a merge whose struct has lost a field first appends its rows to an empty table.
A filter by `NOT IN` is [B801](bug-b801-validate-with-not-in.md).

**Cost.** Two copies of the table on the night that a column widens. A validated append does not notice a rival that commits after its subquery has run.

**Tests.** The first three of `python/dbt_tests/test_nights.py`.
