# SQL: the client compiles a statement into joins

## The problem

Of ten statements that a nightly pipeline has around its join, three ran directly. To get the latest scan of each parcel, a user had to write 21 million rows to keep 2 million.
The engine's value is its exchange, placement and ledger, so SQL had to reach those without becoming a second path beside `join`.

## Where a statement is compiled

| Option | For | Against |
|---|---|---|
| In the leader | It has the catalog, so no round trips. | The leader is a pure state machine with bounds on all its work. A planner recurses and backtracks on a client's text, and a statement that kills one leader kills the next. |
| In the client, which sends DataFusion's plans | Any plan can be sent. | The plans would be in the Raft log and the protocol, and their encoding changes with DataFusion's releases. Workers would run DataFusion's operators, which turn every column into Arrow and keep neither its stored type nor our bound on memory. |
| **In the client, which sends a list of joins** | Outputs, job ids, priorities, refresh and the one-process join all carry over. The plain join compiles to `join`'s own request (`flow/plain.rs`). | A plan depends on the client's moment, so it cannot identify a job. |

Expressions travel as DuckDB text, as predicates and keys already did. Text needs no new format, reads well in a dry run, and is bound by the one evaluator on every node.

## What DataFusion does

DataFusion's coercions are not DuckDB's: `/` of integers, the order of nulls and the types of literals all differ. So it is shown none of them. Each operator becomes an opaque function,
whose *template* is the user's text with holes, and each column is a boolean. It plans that statement: it finds the aggregates and windows, checks `GROUP BY`, builds the tree, pushes filters down and turns outer joins into inner ones.

The first idea was to leave names to it too. But DuckDB keeps a name's case and ignores it, lets `WHERE` use an alias, allows two columns of one name, and merges the keys of `FULL JOIN ... USING`.
Each needs the columns in scope, so a pass of our own resolves the names first, and gives each column a unique one.

Its rules had to be read before they could be trusted. These would have given wrong rows, and `queries.sql` has a case for each:

| In DataFusion 56.1 | What is done about it |
|---|---|
| A filter is pushed below `DISTINCT ON`. | That is written as a test of `row_number()`. So is `LIMIT`, which leaves one operator to plan for all three. |
| A filter that reads no column is pushed below an aggregate with no groups, so `HAVING 1 = 0` keeps its row. Its simplifier normally hides this. | Such an aggregate gets a limit of one row above it, which stops filters. |
| A filter is pushed into the branches of a `UNION`, where a column may have another type. | The branches are cast first. |
| Columns that depend on a grouped one are added to a `GROUP BY`, which is risky after an outer join has added nulls. | Every `GROUP BY` gets a group that is never selected, so no such dependency is seen. |

Pushing a filter down copies the expressions of its columns into it, so 60 levels of `a + a AS a` would need 2^60 nodes. A column that has taken over 24 operators from others is therefore marked volatile, which stops that.
The rule for outer joins copies regardless, as a test showed by growing until it was killed, so it is left out of such a statement.

Two rules are our own. DataFusion copies any filter across an equality of keys, but a cast may fail on a key that has no match, so we copy only comparisons with constants.
Its decorrelation evaluates expressions to handle `count`, which it cannot do with opaque ones.

## Plans

- **Lookups need a bound, not a guess.** A table, an aggregate of a small table, a total or a `LIMIT` is a lookup if it fits. The result of a join never is. It gets a stage, which the leader plans from its real size, and broadcasts if that is tiny.
- **Chains.** Stages are binary, so a chain on one key cannot share one exchange. `(big ⋈ a) ⋈ b` becomes `big ⋈ (a ⋈ b)`, which shuffles the big table once and never writes it between stages.
  Two left joins on one key become a full join of the small tables. The cost: keys that repeat in both `a` and `b` multiply even if `big` lacks them.
- **Groups.** If the join's keys are among the groups, its tasks finish the aggregate, and a hot key is then one task's work. Otherwise, or if one side is small enough to be broadcast, they aggregate partially and another stage finishes.
- **`count(DISTINCT x)`** groups by `x` too, and then again without it, while the other aggregates pass through as states. Each further distinct column numbers the rows of each value, and counts only the first, which costs a shuffle.
  Spark's way, a copy of each row for each distinct column, needs an operator that we lack.

## Tables and repeats

An attach prunes a Delta or Iceberg table by the filter, but the filter is not known until the schema is. So such a table is attached twice: with the filter `false`, which gives the schema and no file, and then with the real one, at the same version.
That reads its log twice. Attaching once with no filter would put every file of a large table into the catalog.

A plan has the time in it, follows the tables' sizes, and names temporary tables. So the catalog and a table's receipt compare the statement, and a repeat is submitted with no plan.
The temporary tables have random names: with names made from the job's, one client's schema-only attach could replace the table that another client of the same job was about to join.

## What the tests found

DuckDB judges the names, types and rows of the nine nightly statements, of over 120 written ones, and of random ones. The random ones found nothing that the written ones had not.

- Floats could not be keys at first, so they were rounded into a key and compared again by a condition. When joins learnt float and nested keys, lookups did not, and matched nothing on them.
  A lookup now makes a float key with the scan's own code, and a join on a nested key is always an exchange.
- An alias that is used twice in each of 50 items doubles the text each time, when subqueries hide its size from the evaluator. Every use of a name now counts against a limit.
- `(SELECT ...) IN (SELECT ...)` crashed the client, because only the outer subquery became a join.

## On a cluster

[The figures](benchmarks-until-c19fc0fc.md#queries) meet every bar that was timed at the standard size, where links are the limit. At the fast size two statements miss, and neither was profiled there.
Q6 takes 0.76 of the plain join, where one process had suggested 0.50. Q8 keeps 3% of the scans and still takes 0.94 of the plain join, probably because every scan's columns are decoded and shuffled before it is known to match.
