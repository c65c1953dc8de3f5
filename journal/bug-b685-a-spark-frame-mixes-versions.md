# B685: Spark's Delta frame of a served table mixes two versions

It was found by an independent review by a model. It is open.

**How it showed.** A frame of `format("delta")` had 15,000 rows partitioned by `p`. After a replacement that was partitioned by `q`, `p` had the values of `q`, and `q` was null.

**The cause** is in Delta's reader. Each action takes the newest version's files, and keeps the partition columns with which the frame was made. It checks that the
schemas agree, but not the partitioning. A Delta table in a local folder does the same.

**What we tried**, with Spark 4.1.4 and Delta 4.4.1. The first row used a real endpoint, and the others logs that were written by hand.

| Option | Spark's old frame | Against it |
|---|---|---|
| The reader passes `versionAsOf` with the present version, from `DESCRIBE HISTORY ... LIMIT 1` | Keeps its version and its rows, also after a newer frame has read and the cached log is dropped. | A plain `load` stays wrong. |
| The log gets a new table id | Is wrong as before. | |
| A partitioned table's log maps columns by name, and a partition column's physical name states its position | Fails with `DELTA_SCHEMA_CHANGE_SINCE_ANALYSIS` when the partitioning changes, begins or ends. Otherwise it is right. | Polars 2.2.0 and the pyarrow reader of `deltalake` 1.7.0 then refuse every partitioned table. Its `QueryBuilder` is right. DuckDB was not tried. |

The plugin could pin such frames, but those who have its jar already have `format("lazyjoin")`, which keeps its version.

**What would fix it.** Neither change is built.

1. The line for Spark that `keys s3` prints (`cli/src/s3.rs`) should pass `versionAsOf`. That keeps the promise for whoever follows it.
2. `ServedLogWriter` (`storage/src/delta/served.rs`) could write the third row's log for Spark alone, under credentials that are made for it or under a second
   name of the bucket. No data file changes, since none holds a partition column. A plain `load` would then fail, and never mix.

A frame that is not pinned still moves to a newer version of the same layout between two actions. No log can prevent that, since the request is that of a new reader.

**The test** that expects the wrong sums is `a_frame_keeps_its_version` in `testing/testbed/trials/served/tools.py`.
