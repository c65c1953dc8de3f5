# Tables with a log, and what `--replace` may delete

## The problem

Write keys 1, 2 and 3 to an Iceberg table, delete 2, and join its folder: 0.1 returned 1, 1, 2, 3, 3 with exit code 0.
It knew one format, Delta, and looked only in the named folder and below it, in three separate pieces of code. So one
partition folder of a Delta table was read too. All of this was found from outside, with the real writers.

## Recognising a table

Three ways were considered.

- **By the files' footers.** Some writers leave a key there, such as `iceberg.schema`. But a file that was rightly copied out of
  a table has the same key, and not every writer leaves one. It was not built.
- **By listing every folder above the input.** A lake's root can have millions of entries, and a home folder can often be entered
  but not listed.
- **By asking for a few names in each folder.** This was chosen. It takes seven `lstat` calls for each folder, or seven listings
  for each level above an input in S3, and the walk below the input needs no extra request there.

`TableFormat::recognise` decides from a path alone, and the code for disks and for S3 only brings it paths. Folders named
`metadata` and `schema` are common, so they count only by what is in them. Paimon's `snapshot/snapshot-N` is not used, because
`snapshot/snapshot-20270101` is a likely name for plain data. For the same reason Hive's `base_N` needs its seven padded digits.
Databricks' `_committed_N` notes are not used either: they would refuse every folder that Databricks writes, although only an
overwritten one that was never vacuumed is wrong.

A path is checked both as it is spelled and where its links lead, since `table/data` may be a link to another disk, and a link
elsewhere may lead into a table. A worker checks the folders above an input even when it has none of the input, because it may
hold the log alone.

## Where nobody can look

On a disk, a `metadata` folder that cannot be read is an error. In S3, credentials are often limited to one prefix. Refusing
whenever a listing above the input is denied would lock those users out of plain Parquet, with nothing that they could change.
Refusing only below names such as `data/` or `tenant=a/` would hit the very prefixes that people scope credentials to. So the
input is read, and a warning names the folder. Only a denial is treated so. Any other error fails the listing.

A worker reads nothing outside `--input`, and that rule was kept, so a table's root above `--input` stays unseen.

Delta and Iceberg are tested with tables from `deltalake` and pyiceberg. Hudi, Paimon, Hive and Spark streaming are tested
with folders laid out by hand, and DuckLake only by its file names. None of those five was tried with its real writer.

## Delta's schema

Scans take their columns from the files, so the leader now compares those with the log's `schemaString`, and refuses a difference.
A column that is only in the log is tested with `deltalake`. That library left no `_change_type` in data files after an update,
a delete, a merge or an overwrite, so the test puts such a file into the table itself.

For output, 16 kinds of column were joined by 0.1, given a Delta log, and read by Polars and by both engines of `deltalake`.

| Column | What happened | Now |
|---|---|---|
| Polars Enum, fixed-size list, `date64`, the extension `bool8`, JSON | Polars refused the table | refused before work |
| INT96 of 9999-12-31 | `deltalake` failed through pyarrow, and Polars **returned the year 2262** | rewritten as microseconds |
| categoricals, dictionaries, zones, milliseconds, `decimal32`, `decimal256` | all read it | unchanged |

Variants and geometries are refused too. INT96 could not be refused in the same way: it is Spark's default, and its footers
have no statistics from which the far dates could be told before work starts. So the segment writer converts it.

## `--replace`

0.1 swapped a whole local folder and deleted the old one. A marker file would not be in results of 0.1, and a name alone proves
nothing, so each file's footer must name lazyjoin as its writer. Moving strangers into the new folder was rejected: a
stranger's Parquet file would then be read as part of the result. The check runs before the join and again before the swap.

For Delta, Spark asks for `overwriteSchema`. No flag was added, because the nightly job that replaces its own table with one more
column should keep working. That case gets a warning, and every other change of definition is refused. A table is known to be
lazyjoin's by its id, which has always ended in its creation time.

This changed the chaos series for S3. Its other writer used to overwrite the table with another schema, after which every join is
now rightly refused. It appends instead, and a refusal is allowed only in a table that it created.

## How each log is known

As of release 0.2.

| Format | Known by |
|---|---|
| Delta | `_delta_log` |
| Iceberg | `metadata/` with a `*.metadata.json`, a manifest or a `version-hint.text` in it |
| Hudi | `.hoodie`, or `.hoodie_partition_metadata` |
| Paimon | `schema/schema-N` |
| Hive ACID | folders such as `base_0000005`, `delta_0000006_0000006` and `delete_delta_…` |
| Spark streaming | `_spark_metadata` |
| DuckLake | files named `ducklake-UUID.parquet` |

On a cluster every worker checks, so a log on one worker refuses files on another. A `metadata` or
`schema` folder on a disk that cannot be read is an error too. A worker also looks above its `--input`, above each link that leads to it or to a `--shared` folder, and above a mount point on that mount's own volume. It opens no file there.
It asks whether the fixed names exist, and lists a folder only if that is called `metadata`. A client learns the verdict, and no name but those of the folders that lead to the real `--input`.
