# B53: `--max-unmatched` passed though 99% of the rows had no partner

A model that tested SQL found it. The right side was `QUALIFY row_number() ... = 1 AND NOT deleted`. The check passed, and 10 rows replaced 1,000.

## The cause

A check repeats the join with its scans, and without its later steps. Two rewrites keep a join's result, and change what it reads.

- If the latest rows are chosen in the join's own tasks, the subquery's filter moves after the join. The check then took deleted rows for partners. It also chose among ties for itself.
- A filter on one side's key is carried to the other side. It drops exactly the rows that have no partner, so the check never saw them, nor did `--validate` see their repeats. A model that reviewed the release had noted this.

## The fix

The compiler is told the checks. With one, a side that is more than a scan gets a stage, which the check and the join both read. No filter is carried to a side that a check counts.
Teaching the check about the later filter would have left the ties. `--validate` and `--max-unmatched` now also take sides with `DISTINCT` or `row_number()`, which they refused.

## The cost

Such a side is written and read once more. A counted side no longer skips partitions by the other's filter, so a statement that checks one day of two tables must name the day for both, as with `join`.

## The tests

Both tests in `cli/tests/binary/query_checks.rs` fail on 48ea14f5.
