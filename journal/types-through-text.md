# Types on the way through text

The compiler resolves each expression's type, and then writes the expression as text, which every node binds again. B51, B56, B57, B59, B62 and B63 were all places where the text said less than the compiler knew.

Shipping typed trees would remove the second binding. It was not built: requests are in the Raft log and in refresh records, and `join` takes text in any case, so there would be two forms of every expression.
Instead the text can now say all that the compiler knows, and the compiler checks that it does.

- Every type of time has a name, with `TIME_NS` and `TIMESTAMPTZ_NS` as in DuckDB. An implicit cast counts only if it gives exactly the wanted type.
- The resolver asks the evaluator for DuckDB's type, and not for the stored one. A column of `HUGEINT` or of `NULL` gets its type back wherever it is read.
- An integer constant that becomes a column is cast to its own type.
- `as_stored(...)` marks a choice among columns, which keeps their stored type.
- Each stage is resolved as the cluster will resolve it, and every column of its result must have the planned type (`check_types` in `flow/emit.rs`). Otherwise the statement is refused.

The check does not see types inside a filter or a key, nor the length of a `CHAR`. Tests guard those.

## Random statements

A tester's generator wrote fresh statements over mixed key types, and for half of the run it was made to use `WITH` in most. DuckDB answered 3,025 of those that were run here. None had other rows, and the check of types refused none.

| Outcome | Statements |
|---|---|
| The same rows and types; 463 had no rows | 2,923 |
| The same rows, but an `INTEGER` for DuckDB's untyped `NULL`, or more places in a decimal of 38 digits, as in 48ea14f5 | 10 |
| Refused by name, as forms of subqueries that are not supported | 68 |
| Exit code 2 for another reason, as in 48ea14f5 | 24 |

The generator makes no nested keys, and no statement whose rows depend on a tie.
