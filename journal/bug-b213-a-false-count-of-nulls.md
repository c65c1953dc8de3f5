# B213: `IS NULL` believed an old writer's count of nulls

A model that read other engines' bug reports found that [StarRocks](https://github.com/StarRocks/starrocks/pull/78329) and [Doris](https://github.com/apache/doris/pull/67573) had met files of old parquet-mr and Arrow that count too few nulls.
With a footer forged in that way, `note IS NULL` gave 0 rows of 37, as DuckDB does. No real file of that kind was at hand.

## The kind

Bounds that are wrong often contradict themselves. A false zero never does, and zero is what any writer states if it forgets to count. So a list of bad writers would always be one report behind.
The count is also copied: `convert_to_deltalake` and pyiceberg's `add_files` put it into the table's own statistics, where the writer's name is lost. Mending only the footer would have left both tables at 0 rows.

| Where a zero is stated | It is now believed |
|---|---|
| A footer | if a known writer made it (`counts_every_null`) |
| An Iceberg manifest | unless the file may have been imported. This also decides which equality deletes can touch the file. |
| A Delta log | never, since nothing marks a converted file. The file's footer is asked instead. |

Minimums, maximums and a count that says "all null" are used as before. StarRocks reverted its own fix, because a query on parquet-mr 1.8.1 stopped skipping row groups and took 3.3 times as long. Here only a test for null loses its skipping.

To believe no zero at all would be simpler. But `deleted_at IS NULL` and `valid_to IS NULL` are common filters that skip most of a history table.

**Cost.** `IS NULL` on a Delta table reads the footers of files that its log used to rule out, and on files of other writers, such as Trino's, it reads the column. Neither was timed.

`a_count_of_no_nulls_is_believed_only_of_a_writer_that_counts_them_all` gives 0 rows for all six tables on c19fc0fc.
