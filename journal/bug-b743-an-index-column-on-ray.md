# B743: a Ray dataset loses a column that pandas wrote as its index

It was found by a model that tested the release binary.

**How it showed.** One input of a join had been saved by pandas with `set_index("scan_id")`. The result's dataset listed `scan_id`, but
`map_batches(..., batch_format="pandas").write_parquet(...)` wrote files without it, and `to_pandas()` lacked it. `ray.data.read_parquet` of the
same table's export kept it.

**The cause.** The dataset's blocks keep the `pandas` document in their schema. So the column becomes each frame's index, which Ray drops.

**The fix.** The dataset's schema and blocks have a `pandas` document that names no index. To remove the whole document would lose `Int64`, and so
round large integers beside a null. An unnamed index is the column `__index_level_0__`, as `columns()` says. It costs one small JSON document a batch.

**The test** is `test_a_column_that_was_an_index_of_pandas_stays_a_column`.
