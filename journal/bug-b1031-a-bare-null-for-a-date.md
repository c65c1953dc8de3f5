# B1031: a dbt model could no longer give a bare `NULL` for a column of dates

**Found by** a model that tried to break the fix of [B800](bug-b800-a-new-dbt-run-repeats-an-append.md). `select 2 as id, null as closed` failed with "an integer cannot be cast to a date".

**Cause.** Since that fix the rows are stored first, where a bare `NULL` becomes an integer, and were cast to the table's types only afterwards.

**Fix.** They are cast before they are stored. It costs nothing.

**Test.** `test_a_bare_null_fits_a_column_of_dates` in `python/dbt_tests/test_nights.py`.
