# B652: an order that came through a join was dropped

An independent review by a model found it. `FROM (… ORDER BY kg DESC) ranked, (SELECT sum(kg) AS total …) LIMIT 3` gave the three heaviest in DuckDB, and any three here.

**Cause.** The resolver took every join's rows for unordered.

**The first fix** refused whatever relied on such an order. That also refused statements whose `ORDER BY` was needless, and even `SELECT count(*) … LIMIT 1`.

**Fix.** A subquery in `FROM` also yields the keys of its order, and whatever relies on that sorts by them (`resolve/order.rs`). Keys that nothing reads are pruned like any column.
The order counts through a cross join, and from the left of any join but a right or full one. DuckDB keeps it only for the side that it probes, but where it does not, any order is right. So the same rule serves with no join, where such statements were refused too.
It is still refused where there are no keys: for a series and `VALUES`, and through `UNION ALL` and `unnest`.
In the total of a `ROLLUP`, `first` is that of all rows, where DuckDB gives that of one of the groups ([B1006](bug-b1006-the-first-of-a-total.md)).

**Tests.** `an_order_that_comes_through_a_join_is_kept`, which accepts no refusal, and the refusals in `queries.rs`.

**Cost.** A `LIMIT` over a needless `ORDER BY` reads all rows, and a `first` or `any_value` sorts each group.
