# B677: a seed's `12,50` was stored as 1250

**Found by** an independent review by a model. Blank lines also became rows, `+4712345678` lost its plus, and `12%` was 12.

**Cause.** The adapter took its values from dbt's reader, which drops what is not a digit from a number, and fills short rows with nulls.

**Fix.** The adapter reads the cells with Python's `csv`. A column is a number only if that loses nothing, and is text otherwise. A number with a comma is ambiguous, and is refused with its line.
So are a short row, an open quote, a header with another delimiter, and a column with no name of its own.

Of 67 variants of one file, such as spreadsheets save, none now gives another value. Dates in other forms stay text. A row of only delimiters stays a row of nulls, since seeds for tests have those on purpose.

**Cost.** `0150` and `$5` need `column_types` to be numbers, and `1,200` must be written `1200`.

**Tests.** `python/dbt_tests/test_seeds.py`.
