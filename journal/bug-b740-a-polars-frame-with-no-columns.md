# B740: a Polars frame has no rows if its query reads none of its columns

It was found by a model that tested the release binary.

**How it showed.** With Polars 2.2.0, `table.to_polars().join(rates, how="cross").select(pl.col("rate").sum())` gave 0 for 3,000, and
`with_row_index().select(pl.col("index").max())` gave null for 999. Nothing was raised. `polars.DataFrame(table)` gave the right answers.

**The cause.** Polars asks the source for no columns, and `Table.to_polars` yields `frame.select([])`, whose height is 0. Dropping the other
columns keeps the height. The same `select` takes a column named like `^a.*$` for a pattern.

**The fix.** The source indexes the frame by exact names, and drops all columns if it is asked for none. `frame[:, []]` and `frame[[]]` also have
no rows, and `drop` takes patterns too, so neither serves both cases. It costs nothing.

**The tests** are `test_a_polars_frame_has_its_rows_though_no_column_is_read` and `test_a_polars_frame_takes_no_name_for_a_pattern`.
