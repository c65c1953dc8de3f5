# B54: spellings that the parser read otherwise than DuckDB

Models that tested SQL and expressions found these. Each exited with 0.

| Spelling | Cause | Now |
|---|---|---|
| `k ISNULL` gave `k`, and a string that went on in the next line gave its first part | The parser took what it did not know for an alias. | Both are refused. |
| `NOT EXISTS (...) IS NULL` | `NOT EXISTS` was one operand. | `NOT` has its usual precedence. |
| A column called `current_date` gave today | The word was parsed as a call. | It is a name, which means the clock only if no column has it. So are the other clock words. |
| `x ^ -y ^ 2` bound from the right | The sign took `y ^ 2`, which was mended only within that subtree. | The parser binds a sign more tightly. |

To find more, 812 expressions, most of them two operators with no brackets, were compared with DuckDB. 749 agreed and 51 were refused. The other 12 are [a further bug](bug-new-a-comparison-before-a-subquery.md).

The tests are under "Spellings" in `cli/tests/binary/queries.sql`, and in `what_is_not_supported_or_not_valid_is_refused_by_name`. Both fail on 48ea14f5.

## A bug that the fix caused

A model that tested the fix found that any name in reach hid the clock. 22 statements showed DuckDB's rule: a name of an outer query never does, and in `HAVING` and `QUALIFY` an alias does not, unless `GROUP BY` names it (tried for `HAVING` only).
`Scope::hides_clock` has that rule. Three more statements under "Spellings" fail with the first fix, and a fourth guards the exception.
