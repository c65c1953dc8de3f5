# B643: the alias of `count(*)` counted a subquery's rows

An independent review by a model found it. `SELECT depot, count(*) AS n, (SELECT n / count(*) FROM scans) … GROUP BY depot` gave 1.0 for every depot.

**Cause.** A use of an alias copies its expression. `sum(kg)` was then refused, since it reads an outer column. `count(*)` reads none, so nothing showed whose it was. So it was for `sum(1)` and `count(*) OVER ()`.

**Fix.** A name that leads out of its query to an aggregate or a window is refused, whatever that reads. sql.md promises a subquery the outer row only in its `WHERE`. Write `n / (SELECT count(*) FROM scans)`.
Each aggregate and window also carries its query's number. Two queries' `count(*)` had one name in DataFusion's plan, which refused a subquery that was correlated in its `HAVING`.

**Test.** `an_aggregate_or_a_window_belongs_to_one_query`. It costs nothing.
