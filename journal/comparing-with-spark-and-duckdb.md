# An independent comparison with Spark and DuckDB

The fixes for [null-safe keys](null-safe-keys.md), [`CHAR`](char-padding.md), [variants](shredded-variants.md), [defaults](declared-types.md), [statistics](what-statistics-prove.md),
[readers' obligations](reader-obligations.md) and [marked files](defect-01-tables-read-as-plain-parquet.md#marks-alone-now-refuse-a-file) were each tested by their author.
A reviewer who wrote none of them, a model and not a person, then read the changes and looked for a wrong answer with exit code 0, or an ordinary table that is refused.
It found no wrong answer that the files could have prevented, and four needless refusals, which are fixed.

## Method

The real binary ran with no cluster and 16 to 256 MiB, and on six workers of 16 MiB in three racks. Spark 4.1.4 with Delta 4.4.1 and Iceberg 1.12, pyiceberg, `deltalake`, pyarrow and DuckDB wrote the tables.
Keys, filters and values came from seeded generators. For statistics a file had one to three rows, and each literal was a stored value, so that it lay on a bound.
The oracle there computed the filter as a column of a table in memory, so it used no statistics itself.

| Kind | What varied | Held against | Comparisons |
|---|---|---|---|
| Null-safe keys | six kinds of join, up to three keys of 15 types, expressions, partition folders, 0 to 4 million rows, up to 90% nulls; also the counts of matches | DuckDB | 899, and 158 on the cluster |
| Nulls from different sources | a missing column, a null struct, a dictionary, a cast or arithmetic, on either side | DuckDB | 194 |
| Spellings of `--on` | conditions, comments, brackets, names that look like SQL | reading, and d6c88c6 | 90 |
| `CHAR`, `VARCHAR` | 500 filters and 200 keys over seven tables; whole results as Parquet, Delta and Iceberg | Spark, which also read the keys' and the whole results | 721 |
| Variants | random documents, shredded for each file, in structs, lists and maps; folders, Delta and Iceberg | Spark, DuckDB, pyarrow | 110 |
| `load`, `attach`, `export` | those tables of `CHAR`, variants and defaults, on the cluster | Spark | 33 |
| Statistics of Python's writers | extremes of 14 types, NaN, cut texts, checkpoints, Iceberg's transforms, `add_files` | DuckDB | 2,760 |
| Spark's tables | widened columns, deletes, partitions on members, imports, 26 defaults, three time zones | Spark's full read | 769 |
| Skipping | files read for eight filters in three formats | d6c88c6: the same | 24 |
| Iceberg's missing fields | 16 values as defaults at five depths, and as partition values | the specification | 128 |
| Marks, compacted logs, catalogs | copies, results that other programs wrote again, Databricks' markers made by hand | expected rows, Spark | 43 |
| Long texts | up to 4 MB in filters and keys | DuckDB; d6c88c6 refuses the same 2 more | 118 |
| Long manifests | 12,000 files, versions 1 to 3, with deletes and row ids | pyiceberg, Spark | 8 |
| Ordinary joins | the first row's generator with `=`; rows, types and metadata | DuckDB and d6c88c6 | 300 |

## What was refused, and is now read

| Table | Cause | Since |
|---|---|---|
| Delta with a change from `char(2)` to `string` in `delta.typeChanges` | The new check followed the protocol's list. Spark exempts strings, and reads such a log. Delta 4.4 does not write one, so it was edited by hand. | these fixes |
| Databricks, after a vacuum of a dead write | A vacuum deletes the files, and only lists `_started_ID` as removed, for the next vacuum. That is from a public copy of the committer of 2016. A file of that write that remains is still refused. | these fixes |
| Parquet with the default `0.0000000001` for a decimal, or `5` for a string | Spark stores `1E-10BD` and `CAST(5 AS STRING)`. | these fixes; it was null before |
| pyiceberg's, partitioned by two decimals of one type | Its manifests define `decimal_5_2` twice, which Java's Avro accepts. The repeats are now renamed in the header, in place, as `logicalType` already was. | before |

## What still differs

- `ADD COLUMN c char(4) DEFAULT 'a'` on a Parquet table gives `a`, where Spark's catalog gives it padded. No footer says that the column is a `CHAR`, as [the manual](../docs/reference/types.md#char-and-varchar) warns.
- Defaults of `TIMESTAMP` and of lists are refused, as documented. So is an expression as a key against a column that has only nulls and no type.
- An error about a table that was named by its `metadata.json` repeats the end of that path.

## False alarms, and what was not compared

pyiceberg writes a null list of structs, or such a map, as an empty one, which looked like 32 wrong results. Half of the ordinary joins seemed to differ from the release's, by the version in pandas' metadata.

The cluster's links were even, so no task was joined again in another rack, and nothing shows which joins used a Bloom filter. The Spark plugin, real Databricks, UniForm and stores other than a mock of S3 were left out.
