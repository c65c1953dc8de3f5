# B640: `INSERT … NULL` stored a column's default

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** For `country CHAR(2) DEFAULT 'NO'` in Delta, lazyjoin stored `NO` where Spark stores null.

**Cause.** A null for a type that SQL cannot name was left out of the result, and the writer fills what a result lacks. Lists and structs with defaults took the same path.

**Fix.** Such a null is now a column of the result that has no type. Every writer takes that for any column, and counts it as written. The skipped null is deleted, and with it the refusals of an `INSERT` of nothing but nested nulls and of `SET list = NULL`.

**Test.** The trial `columns-defaults`.
