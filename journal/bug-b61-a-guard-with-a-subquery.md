# B61: `AND` did not guard if the guard had a subquery

A model that tested SQL found it. `n > (SELECT min(n) FROM a) AND total % n = 0` failed with a division by zero. The guard becomes a join, and the later conjunct was pushed below that.

A conjunct that can fail, and that follows one with a subquery, now stays above a barrier (`logical/guards.rs`). Holding back every later conjunct would keep `k IN (...) AND year(day) = 2027` from skipping partitions.
So only these count: casts of anything but times, products, `%` and `//` by a column, and the functions that reject values, such as `strptime`. Those conjuncts, and the filters of outer queries, no longer reach the scan in such a statement.

Three cases can still fail, with exit code 2: a sum or difference that overflows, a conjunct that joins two tables, which could be a cross product without it, and a guard that only reads another table.

The first two statements under "Guards" in `cli/tests/binary/queries.sql` fail on 48ea14f5. The third has the guard in a correlated subquery, which the first version of the fix missed.
