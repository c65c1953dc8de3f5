# B56: `ASOF` and set operations rounded nanoseconds

A model that tested queries found it. Beside nanoseconds with a zone, those without one were rounded to microseconds. A trade at 600 ns got the quote of 900 ns, and `EXCEPT` gave rows that neither table had.

The common type is nanoseconds with a zone, and the cast to it was written as `TIMESTAMPTZ`. Times of day had the same mistake, with `TIME`.
Both types now have names, and a cast must give [exactly the wanted type](types-through-text.md).

`no_implicit_cast_rounds_nanoseconds` in `cli/tests/binary/query_types.rs` fails on 48ea14f5.
