# B154: `IS NOT DISTINCT FROM` took a failed cast for null

A model that tried to break [the fix of K16](bug-k16-expressions-that-differ.md) found it. With `s = 'x'` and a null `n`, `s::INT IS NOT DISTINCT FROM n` kept the row, where DuckDB fails. No release had it.

That fix excuses a failed operand if another is null, since the result is then null anyway. The null-safe comparison shared the code of the plain ones, and its result is not.
It now needs both operands, which costs nothing. Two statements in `a_row_that_passes_its_guards_still_fails_the_job` show it.
