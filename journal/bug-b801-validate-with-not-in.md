# B801: a validated dbt append could not filter by `NOT IN`

**Found by** the model that fixed B691. With `validate` or `max_unmatched`, a filter `not in (select id from {{ this }})` fails on the second night, and changes nothing.

**Cause.** Those checks need a statement with one join, and the filter is another. The adapter can put only a scalar subquery's value in its place. The planner would have to know which join is to be checked.

**Fix.** The checks take a query's only join that pairs rows by keys, and pass over the semi and anti joins and the keyless lookups that its subqueries become (`model/checks.rs`).
A `SEMI` or `ANTI JOIN` that the user has written beside another join or a subquery is still refused, since the wrong join might be checked. It costs nothing.

**Tests.** `a_statement_is_checked_by_its_one_join_and_refused_if_it_has_more`, and `test_a_validated_append_can_leave_out_known_keys` in `python/dbt_tests`.
