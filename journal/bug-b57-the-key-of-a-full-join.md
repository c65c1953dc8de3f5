# B57: the key of `FULL JOIN ... USING` lost its type

Models that tested SQL found two forms. A pandas period came back as an integer, and a time in Tokyo as one in UTC, though `join --how full` kept both. In a chain of `USING`, the key was narrower than DuckDB's.

## The cause

The key is `coalesce(a, b)`, and a computed column has only an SQL type. A scalar subquery lost the same, through the `CASE` that counts its rows. In a chain, only the full join's own two columns were merged.

## The fix

The planner wraps both in `as_stored`. A projection then evaluates only which column each row takes, and copies the stored value (`rows/src/steps/choice.rs`). If the columns are not stored alike, the value is computed as before.
Treating every `coalesce` so would have changed the types of users' own columns. Accepting the plain join's key would have mended only statements with nothing but that join.

Once a chain has a full join, its key comes from all tables of the chain, until a right join takes it from its own. That rule fits DuckDB's types in the nine chains that were tried.

The type was still lost where a scan computed the key, as the reader of a [shared relation](shared-relations.md) did. Such a choice is now never part of a scan (`Operation::fits_a_scan`). A reader that is joined again takes one more stage for it.
Computing it in the shared stage would save that, but a scalar subquery could then fail on a row that no reader wants.

## The tests

`a_merged_key_and_a_scalar_subquery_keep_their_zone_and_unit`, and two chains in `cli/tests/binary/queries.sql`, fail on 48ea14f5. The two with a `WITH` fail on 18353fb6.
