# B652: an order that came through a join was dropped

An independent review by a model found it. `FROM (… ORDER BY kg DESC) ranked, (SELECT sum(kg) AS total …) LIMIT 3` gave the three heaviest in DuckDB, and any three here.

**Cause.** The resolver took every join's rows for unordered.

**Fix.** An `ORDER BY` counts through a cross join, and from the left of any join but a right or full one, so what relies on it is refused. DuckDB keeps it for the side that it probes, which depends on sizes, so no rule can be exact.
The order of a series or of `VALUES` does not count through a join, nor does any for `any_value`. Those are common in statements that mean no order.

**Tests.** `an_order_that_comes_through_a_join_is_kept_or_refused`, and the refusals in `queries.rs`.

**Cost.** A statement with a needless `ORDER BY` in such a place must now drop it, or give its `LIMIT` an order.
