# B740: a Polars frame has no rows if its query reads none of its columns

It was found by a model that tested the release binary. It is open.

**How it showed.** With Polars 2.2.0, `table.to_polars().join(rates, how="cross").select(pl.col("rate").sum())` gave 0 for 3,000, and
`with_row_index().select(pl.col("index").max())` gave null for 999. Nothing was raised. `polars.DataFrame(table)` gave the right answers.

**The cause.** Polars asks the source for no columns, and `Table.to_polars` yields `frame.select([])`, whose height is 0. Dropping the other
columns keeps the height. The same `select` takes a column named like `^a.*$` for a pattern.
