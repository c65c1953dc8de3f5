# B59: a subquery's constant took a narrower type

A model that tested queries found it. With `3600 AS per_hour` in a subquery, `hours * per_hour` overflowed a `SMALLINT`. The constant was copied into the product, where a literal takes its neighbour's type.

An integer constant that becomes a column is now cast to its own type. I first cast `NULL` to `INTEGER` too, as the resolver had assumed. DuckDB 2.0 keeps such a column untyped, so it is now read as `NULL` wherever it is used.
The statement with `3600 AS hour` in `cli/tests/binary/queries.sql` fails on 48ea14f5.
