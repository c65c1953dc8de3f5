# B646: `VALUES` in brackets stored other values

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** `INSERT INTO t (…) (VALUES …)` stored 9007199254740992 and `7.00`, where DuckDB stores 9007199254740993 and `7`.

**Cause.** Each value was cast by itself only if `VALUES` was the query's own body. In brackets, the rows first got a common type.

**Fix.** Brackets of any depth are looked through.

**Test.** The trial `columns-computed`, and the case `values_in_brackets_are_each_cast_to_their_column`.
