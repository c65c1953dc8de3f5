# B641: a write in a `WITH` was left out

An independent review by a model found it. `WITH gone AS (DELETE FROM t WHERE day = 1) INSERT INTO t FROM fresh` committed only the insert, and exited with 0.

**Cause.** A `WITH` is resolved where it is read, so nothing looked at one that nobody read.

**Fix.** Each `WITH` is checked where it is defined, and anything but a query is refused, also in a `WITH` within it. A job has one commit, so it could not carry out two writes. A name that one `WITH` defines twice is refused too, as in DuckDB.
Resolving every unused query in full was the other way. DuckDB does not, and takes `WITH w AS (FROM nowhere) SELECT 1`, so that would have refused statements that are right.

**Test.** `a_write_within_another_statement_is_refused_even_if_nothing_reads_it`, in `sql/tests/plans.rs`. It costs nothing.
