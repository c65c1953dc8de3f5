# Using the parts together

Filters, S3, the page, retiring and the Python package were built side by side, each with its own tests. Then they
were used together, from the documents alone: the tutorial, and a cluster of five workers with moto as S3. The machine
was busy, so no times are given.

All six kinds of join, from hive-style folders in S3 with a predicate on each side into Delta tables, matched DuckDB.
So did two joins at once, while one worker drained, another retired and the leader's seat was replaced. The faults were
all where two features met.

| What happened | Why | Now |
|---|---|---|
| A Delta table of 5 rows on a local disk was read as 35 | Names that begin with `_` are skipped, so the log was, and the overwritten files were not | Refused |
| `export t s3://lake/t` and `--into gs://lake/t` reported success | They made local folders named `s3:` and `gs:` | Refused |
| A dry run passed a missing bucket, and a table that needed `--replace` | The output is vetted by a job, and a dry run starts none | The leader runs the same errand for it |
| A dry run passed a predicate that failed on every row | A failed survey was left for the scan to report | Exit code 2 |
| After a retirement, the page could blame the wrong worker | The chronicle is indexed by id, and was filled from the roster, which skips free ids | Filled by id |
| A report called a retired worker `worker 2` | It looked addresses up in today's roster, where a newcomer may also have the id | The address of a slow or lost worker is kept |

Keeping every worker's address was the other option. It would add some 15 kB to each logged chronicle of 1,000 workers,
by arithmetic, and only the troubled ones are blamed.

The dry run's look at S3 first had 10 s. That is how long a client waits for one answer, so the client asked again until
its patience ran out, and then blamed the coordinators. It has 7 s.

Left as it is: the forecast and the page count only traffic between workers. While two joins on capped links were
reading from S3, one was said to have 26 minutes left, and ended half a minute later.
