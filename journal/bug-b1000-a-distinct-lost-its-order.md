# B1000: a `DISTINCT` lost the order of its subquery

A model that tested the fix of [B652](bug-b652-an-order-through-a-join.md) found it. `SELECT DISTINCT depot FROM (FROM scans ORDER BY kg DESC) LIMIT 3` gave any three depots, with exit code 0. DuckDB gives the three with the heaviest scans, with 1, 4 and 16 threads on a small table. Before that fix it was refused.

**Cause.** The resolver held that grouping ends an order, unless all its keys are selected.

**Fix.** Such a `DISTINCT` is a `DISTINCT ON` of all its columns, which keeps the first of equal rows with its keys (`resolve/select.rs`).

**Test.** `a_distinct_keeps_the_order_of_its_subquery`.

**Cost.** It sorts where it hashed, if it has a `LIMIT` or is itself in a `FROM`, even if nothing reads the order. If a key is a list or a struct it still hashes, and what relies on the order is refused.
