# A review of new keys and targets, and of refresh in S3

It covers [refused-keys-and-targets.md](refused-keys-and-targets.md), [long-delta-logs.md](long-delta-logs.md) and [kept-objects.md](kept-objects.md). The reviewer, a model, wrote none of that code.
Clusters had three coordinators and three workers on one machine, and SeaweedFS as the store and catalog. A proxy in front of it answered 503, cut bodies short, or lost the answer to a request that had been carried out.

## Faults found

| Fault | Cause | Fix |
|---|---|---|
| A row broke `CHECK (p IS NOT NULL)`, with exit code 0 | `p` was a partition column, and the check saw `''`, which Delta reads as null. Spark refuses the row. | Rules read such a column through `nullif(p, '')`. |
| A generated `VARCHAR(2)` held three letters, with exit code 0 | Lengths were applied only to the result's columns. | They also apply to what the table fills, and a `CHAR` is padded. |
| No table from writer version 3 on got a checkpoint | delta_kernel asks that it could write *rows* before it writes a checkpoint. Versions 4 and 5, which the change feed and column mapping give, imply constraints even if there are none. Only a worker's log said so. | See below. |
| An identity column made every refresh a full one, blamed on another writer | The next number is part of the layout, which must equal the last night's. | That number is left out of the comparison. |
| Everyday expressions were refused, such as `trunc(day, 'MM')`, `CAST(date_format(t, 'yyyyMMdd') AS INT)` and `0L` | They had no translation. | Of 128 expressions, 49 were refused, and now 17 are. |
| An Iceberg table was refused for a default inside a struct that the result lacks altogether | | That struct is null. |

**Checkpoints.** Writing them ourselves would repeat the kernel's replay of the log. But the kernel copies a checkpoint's protocol and metadata from the log, and takes only its decisions from the snapshot.
So it is shown a snapshot without five features that concern only rows or older versions. Any other that it does not know still stops it. Spark read three such tables with the earlier commits deleted, found their rules, and appended to them.

**A file written again under its name, at exactly its size.** A refresh of such a Delta input exited with 0 and kept 12,000 old rows. These files have no ETag, since the formats' writers never reuse a name, but a folder of uncompressed `data_0.parquet` files that is converted anew each night does.
Now a hash of the table's id, and of Delta's `modificationTime` or the id of the Iceberg snapshot that added the file, is part of the file's identity and of the key of its kept copy.
The snapshot's id serves in every version of Iceberg, whereas version 1 has no sequence numbers. The hash takes the place of the checksum, which was zero for objects, so no stored type changed. A table's digest leaves it out, so a repeated job id is judged as before.

**The current time.** A default of `current_timestamp()` still makes each refresh a full one. Kept rows would have an earlier time than `--replace` gives them, and a refresh promises the same rows.

## What held

| Check | Count | Wrong |
|---|---|---|
| Float, struct, list and map keys on a cluster against DuckDB, with half the rows on one key, required and optional members, evolved files and `<=>` | 57 joins, and 60 queries with a small table | 0 |
| Refreshes of Delta and Iceberg tables in S3 on float and struct keys against DuckDB, with inputs overwritten in place, kills of workers and the leader, pauses, damaged kept copies, and in four of eight runs a store that failed 2% of requests | 156, of which 120 incremental | 0 |
| Among those, refreshes with one worker's disk full. In the run that counted them, its 40 kept files were dropped at once | 24 | 0 |
| Two jobs racing for one identity column, under the same faults. One won each time, and the high-water mark was the greatest number | 20 | 0 |
| A commit of 10 MB, then three joins, two of `deltalake`'s appends and a reader at once, with 8% of requests failing | 10 rounds | 0 |
| Tables of the `write` cases, read by Spark | 9 | 0 |
| Iceberg write defaults, also as partitions, read by Spark and pyiceberg | 18 columns | 0 |
| Iceberg variants read by Spark, times by pyiceberg, and nanoseconds into a table of microseconds by both | 5 tables | 0 |

Expressions were compared with Spark's own values, 168 in the end. No earlier translation was wrong. Our new `round` was at first, since it kept the sign of a zero.

## Wrong guesses

- Spark failed on `WHERE v IS NULL` in an Iceberg table that also had a list of variants. It fails in the same way on a table that it wrote itself.
- Every key case seemed to have twice its rows. The check had read the job's folder, and not the files in the log.

## Left as it is

Nested defaults, `size`, `ILIKE`, `div`, and text that meets a number without a cast are refused before work starts. So is a full join of nested keys whose members have different types.

Workers that were restarted with a wrong secret failed the refresh with exit code 2, and the next one was right. Credentials that expire while a worker keeps its copies were not tried.

## Tests that had been changed after they failed

| Test | Finding |
|---|---|
| Refusals that became successes | Two were deleted with nothing in their place: a computed float key, and a key widened to a double. Both are now joins whose rows are checked. |
| The work for a giant key | Strict. It grows 5.1 times against a bound of 7, and 11 to 15 times with the sort turned off. |
| The estimate of too large a result | It is 20,409 for 20,000 rows, and up to 200,000 passed. The range is now 15,000 to 30,000. |
| A hot key's rows in the scan | 12.6% of the needless rows are shipped, against a bound of 20%. |
