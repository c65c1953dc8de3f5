# B685: Spark's Delta frame of a served table mixes two versions

It was found by an independent review by a model.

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

**The fix** is the first and the third row together.

1. A partitioned table has two logs. A request whose `User-Agent` names Hadoop's or EMR's client gets the third row's, and every other reader the old one.
   They have different ETags. No data file changes. So a plain `load` fails when the partitioning changes, with nothing asked of its user.
2. The line that `keys s3` prints passes `versionAsOf`, so that frame keeps its version.

We also considered credentials or a bucket name for Spark alone, which would leave every existing job wrong. And a log with no partitions, over files to which
the endpoint adds the partition columns, would suit every reader, but the endpoint would have to write each file's footer anew.

**What remains.** A plain frame still moves to a newer version of the same layout between two actions, and then gives exactly that version's rows. No endpoint can
prevent that: Spark keeps one log for all frames of a path, so an old frame's request is that of a new one. A Spark that reads through a client with another name gets the old log.

**Cost.** A second log in memory where both kinds of reader open one version. Spark needs Delta 1.2 for a partitioned table.

**The test** is `a_frame_never_mixes_versions` in `testing/testbed/trials/served/tools.py`. It takes a frame through seven changes, and first assumed wrongly that
`q,p` and `p,q` are two layouts. The log lists partition columns in the schema's order, so they are one.
