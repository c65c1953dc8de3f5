# B743: a Ray dataset loses a column that pandas wrote as its index

It was found by a model that tested the release binary. It is open.

**How it showed.** One input of a join had been saved by pandas with `set_index("scan_id")`. The result's dataset listed `scan_id`, but
`map_batches(..., batch_format="pandas").write_parquet(...)` wrote files without it, and `to_pandas()` lacked it. `ray.data.read_parquet` of the
same table's export kept it.

**The likely cause.** The dataset's blocks keep the `pandas` document in their schema. So the column becomes each frame's index, which Ray drops.
