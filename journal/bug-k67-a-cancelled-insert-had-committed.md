# K67: a cancelled `INSERT` into Delta had committed

**Found by** [the audit](audits.md), in seed 440116. It called `cancelAllJobs` between 1 and 12 s into an insert. Spark reported the insert as cancelled, and the table had its rows.

**Cause.** Delta runs more Spark jobs after it has written its commit. If one of those is cancelled, the statement raises although its version is in the log. The plugin has no part in that.

**How that was shown.** On Spark 4.1.4 with Delta 4.4.1, an insert of a join was cancelled over and over from the moment that its file appeared in `_delta_log`.

| | Raised `SPARK_JOB_CANCELLED` | The table had exactly the join's rows |
|---|---|---|
| With the plugin switched off | 4 of 4 | 4 of 4 |
| With the write handed over | 4 of 4 | 4 of 4 |

The seed itself was not run again, so its cancel is only inferred to have come in that window. No other way was found by reading: the workers' files are in no version until Delta's own commit names them.
[B68](bug-b68-a-cancelled-insert-kept-its-rows.md) looks alike, but was in the code for plain Parquet alone.

**What changed.** No code, and so no test. The plugin promises Spark's own answer or error, and this is Spark's. The manual now says so. An audit must allow a cancelled insert into Delta to have all of its rows or none.
