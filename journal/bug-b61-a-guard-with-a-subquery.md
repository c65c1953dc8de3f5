# B61: `AND` did not guard if the guard had a subquery

A model that tested SQL found it. `n > (SELECT min(n) FROM a) AND total % n = 0` failed with a division by zero. The guard becomes a join, and the later conjunct was pushed below that.

## The first fix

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

## The second fix

The job still exited with 2 wherever there was no barrier, so the second of those ways was built, and the barrier is gone.
The evaluator has `true_on_error(c)`. It halves a batch that fails until the failing rows are alone, and lets those pass.

`logical/guards.rs` follows each conjunct that can fail down the plan. If it would get below an earlier conjunct, a subquery's filter or a semi join, it is tested twice.
The lenient copy goes where the conjunct went, so it skips the same files and guards the same later conjuncts. That removes the cause of the second bug above. The conjunct itself stays above its guards, and fails the job if a bad row gets that far.
It is held there by a dummy operand, and not by a barrier, so other filters pass it. Sums and differences now count as fallible. Casts that only widen, and products of floats, do not.

| Case | Treatment |
|---|---|
| The conjunct is in `ON` | Its dummy operand is a column of the other side. |
| It is a key or an inequality between two tables | It must keep its form. Guards with a subquery go down to their own table, and a key repeats the guards of its own side in a `CASE`. |
| It is copied into a shared `WITH` | The copy is lenient. |
| The join would be rotated, or a filter would wait until after it | Neither happens if the join can fail. |

Reading the evaluator showed one more case. A guard that was null guarded nothing, as in `kind = 1 AND s::INT > 5` with a null `kind`. In a filter and in `WHEN`, a null now settles the row.

**The cost.** The columns of such a conjunct cross the exchange, and it is evaluated twice. A semi or outer join with one in its `ON` has a condition, so `--refresh` runs it in full. Rows that fail are evaluated one by one.

**What no guard holds for.** A key is computed before its row meets another table, so a guard that reads the other table cannot protect it. The only alternative tests every pair. A subquery's own filters come before its reference to the outer row in the same way.
A check counts rows without partners, so it needs each table's filters on all rows. The manual states these.

The first four tests of `query_guards.rs` fail on 18353fb6. The fifth shows that no error is swallowed.

## A key that another table guards

`a JOIN b ON id = k AND s::INT = n` still failed on a row of `a` that no `id` matched. So did a cast in the second join of a chain, if the sizes put that join first. DuckDB can fail on both too.

| Option | Verdict |
|---|---|
| A key that fails is null | A bad row that does have a partner would be dropped in silence. |
| Always test such a key as a condition, which sets failing rows aside ([K36](bug-k36-a-row-with-no-partner.md)) | Every `ON a.day = b.day AND ref::BIGINT = id` would be spread by day alone, with no bad row in it. |
| A second join of only the failing rows | Every such statement would scan and shuffle its other table twice. |
| **Do that only in the plan to which a job [falls back](bug-k34-a-lookup-too-large.md)** | Chosen. The first plan is unchanged. |

In that plan, keys that cannot fail are joined first. One that can, and that has another beside it, becomes `x >= y AND x <= y`, which the join answers by a search. The leader falls back when a key fails on a row.
The first version went by the written order, and missed `ON id = k WHERE s::INT = k`, since DataFusion puts a filter before the `ON` that it joins. It could also leave a join with no key.

**The cost.** Such a request is twice as long. A key that fails for good may be tried twice, and a job that falls back for a lookup is spread by fewer keys. A null-safe key is then tested pair by pair.
The leader knows a key's failure by its words, since a kind of its own would change the `error_kind` that programs see.

**What remains.** No condition guards a join's only key, or anything a subquery's computed column, a key of `ASOF`, or what a check depends on.

`another_table_guards_a_key` fails without this fix.

## The outer row as a guard

`EXISTS (FROM a WHERE id = k AND s::INT > 3)` failed on a row of `a` that no outer row asked for. Where such a subquery becomes a semi or anti join, a conjunct that can fail and follows a correlated one is now tested twice, like any other: leniently at its scan, and then in the join's condition.
It costs what it costs in an `ON`. `the_outer_row_guards_a_filter_of_a_subquery` now passes.

A subquery that gives a value is grouped for all keys before it meets an outer row, so it stays unguarded. It would need a semi join with the outer keys first, which reads the outer plan twice. `and_of_one_that_gives_a_value` is expected to fail.
