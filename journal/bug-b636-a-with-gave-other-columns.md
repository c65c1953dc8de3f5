# B636: a `WITH` that was read twice gave the values of other columns

An independent review by a model found it. `WITH w AS (…) DELETE FROM parcels USING w, (SELECT max(seen) AS newest FROM w) m WHERE …` deleted 6 rows where DuckDB deletes 2, and exited with 0. A plain query over a `WITH` with `FROM t, unnest(…)` gave `m10` for `m2`.

**Cause.** The resolver prints a copy of the `WITH` for each use, and the planner then guessed twice.
- It took any projection that began with a copy's first column for that copy. The wrapper around all of `USING` was one, so a whole join became a scan of the `WITH`.
- It paired the inner columns of two copies by position. Lists of columns were sorted by their ids as text, where `c10` comes before `c2`, so the order changed when a copy's ids crossed 10, 100 or 1,000.

**Fix.** The resolver marks each copy with a filter of its own kind, `Kind::With`. Ids are numbers. And nothing within two copies is paired any more: each later copy is the first one's reader, under other names for the result's columns, whose order the statement declares.
The review proposed to keep the pairing and assert that paired columns have one origin. Inner columns include aggregates and the planner's own, whose names differ between copies, so that would have needed another parser of names.
Either of the last two changes alone mends the second case. Ids of a fixed width would have been less code, but they lengthen every expression towards the evaluator's limits.

**Test.** `random_shared` draws a `WITH` with `unnest`, windows, subtotals or a struct's `FULL JOIN … USING`. It runs each as a query, a `DELETE` and an `UPDATE`, beside tables of 2, 8 and 60 to 100 columns, which move the ids.

**Cost.** None in plans or formats.
