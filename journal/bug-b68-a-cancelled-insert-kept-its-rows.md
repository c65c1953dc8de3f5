# B68: a cancelled `INSERT` into Parquet kept its rows

**Found by** a model that tested the Spark plugin, by cancelling as soon as a file showed in the table.

**How it showed.** The statement raised `SPARK_JOB_CANCELLED`, and the table had all 30,000 rows. Its retry made 60,000.

**Cause.** The driver renamed lazyjoin's files into the table, and then gave Spark an RDD of reports, which Spark still had to run as a job. If that job failed, Spark's abort knew nothing of the files.

These options were judged by reading Spark's code. Only the last was built.

| Option | Why it was taken or not |
|---|---|
| Delete the files if the command fails | Readers would have seen them, and a driver that dies deletes nothing. |
| Return an RDD with no partitions, so that no job runs | The catalog learns of new partitions from those reports. |
| Report them as files with absolute paths, which Spark's commit renames | Spark writes `_SUCCESS` before those renames. |
| Have tasks rename them into their own folders | A task that is tried again finds its files gone. |
| **Give them to the committer as the output of finished tasks** | Spark's commit shows them, and its abort removes them. |

**Fix.** The default committer takes whatever the folders of finished tasks hold, so the driver fills one and hands it over with one rename. Other committers keep records of their own, so real tasks copy the bytes to where the committer says.
That holds for any committer, so the lists of known ones are gone, and so is the empty task that S3A's magic committer needed. Version 2 of Hadoop's algorithm shows each task's files at once, with the plugin as without it.
Delta and Iceberg did not have the bug, since only their commits name the files.

**Cost.** With the default committer, one more rename of a folder, and Spark's own serial rename of each file or new partition. In S3 that makes three copies inside the store where there was one.
With another committer, the executors read and write the result's bytes once more. Neither was timed.

**Tests.** `test_an_insert_that_is_cancelled_once_a_file_shows_has_all_its_rows_or_none` fails without the fix. With it, no job is left to cancel when a file shows, so the insert succeeds, in the finder's script too.
`test_another_committer_gets_the_files_from_tasks` covers the copies.
