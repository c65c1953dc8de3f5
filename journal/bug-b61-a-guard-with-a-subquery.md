# B61: `AND` did not guard if the guard had a subquery

A model that tested SQL found it. `n > (SELECT min(n) FROM a) AND total % n = 0` failed with a division by zero. The guard becomes a join, and the later conjunct was pushed below that.

A conjunct that can fail, and that follows one with a subquery, now stays above a barrier (`logical/guards.rs`). Holding back every later conjunct would keep `k IN (...) AND year(day) = 2027` from skipping partitions.
So only these count: casts of anything but times, products, `%` and `//` by a column, and the functions that reject values, such as `strptime`. Those conjuncts, and the filters of outer queries, no longer reach the scan in such a statement.

Three cases can still fail, with exit code 2: a sum or difference that overflows, a conjunct that joins two tables, which could be a cross product without it, and a guard that only reads another table.

The first two statements under "Guards" in `cli/tests/binary/queries.sql` fail on 48ea14f5. The third has the guard in a correlated subquery, which the first version of the fix missed.

## Two bugs that the fix caused

A model that tested the fix found both.

- `--max-unmatched 2%` passed with 99% unmatched, for `id IN (SELECT ...) AND night::INT = 9`. A check repeats only the scans, and the cast was no longer in the scan. With other numbers it failed wrongly.
  A statement with a check now gets no barrier. Moving the filter into the check would gain nothing: to know whether an unmatched row counts, the check must test the very rows that the guard drops.
- `k IN (SELECT ...) AND j::BIGINT <> 0 AND w % j = 0` divided by zero. The guard of the division was held back for its cast, and the division went first, since it joins two tables. So did a subquery's computed column, and the key of a later `EXISTS`.
  Once a conjunct is held back, all later ones now are, except comparisons of bare columns. Where something cannot follow it up, it is not held back: before a computed conjunct that joins two tables, and over a `FROM` that has a cast, a product or a division of its own. A cast to text no longer counts, as it cannot fail.

Two other ways were weighed and not built. Undoing the fix would have brought back the plain cases. Pushing down a copy of the conjunct that is true wherever it fails would keep every filter at its scan, but the evaluator has no such form.

So the job still exits with 2 in those cases with no barrier, and where the guard is in a subquery of `FROM` and the division outside it. `query_guards.rs` has them as tests that are expected to fail.
A test such as `year(day) = 2027` skips no partitions if it follows a conjunct that is held back.

`a_cast_or_product_after_a_subquery_still_chooses_the_rows_that_count` and the further statements under "Guards" fail with the first fix.
