# B1004: under grouping sets, `extract(DOW …)` is taken for `extract(dow …)`

The model that fixed [B648](bug-b648-a-group-known-by-its-spelling.md) found it, and one that tested the fix repeated it, also with `EPOCH`. With `ROLLUP (extract(dow FROM seen), seen)`, `extract(DOW FROM seen)` has the weekday in a subtotal, where DuckDB has null.

**Cause.** DuckDB keeps the case of a part that is not a keyword to it, and compares it as text. Our parser keeps no trace of the case. Our answer is that of standard SQL.

It is open. It needs the column to be a group too. Spell both alike.

**Test.** `the_case_of_a_dates_part_tells_it_from_a_group`, which is expected to fail.
