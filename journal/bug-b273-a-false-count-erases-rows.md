# B273: `--replace-partitions` believed an imported file's false count of nulls

A model that tested [the fix of B213](bug-b213-a-false-count-of-nulls.md) read every use of a count of nulls, and at first found one left, in `may_be_misfiled`. It forged a footer of parquet-mr 1.8.1 that counts none of 37 nulls beside 63 equal values.
pyiceberg's `add_files` lists such a file under that value. To replace that partition then erased the 37 rows of the null partition too, with exit code 0.
Checking the fix showed a second use: a read took that column from the partition, and gave the value in place of each null, which pyiceberg does not. Such a file's own column is now read.

| Way | Verdict |
|---|---|
| Doubt every zero, as filters now do | An imported file has no field ids, so the doubt could not be settled, and no imported partition could be replaced any more. |
| Ask the footer who wrote the file | A sound file of an unknown writer would be refused. |
| **Read the partition's columns, found through the name mapping, and refuse only if a null is seen** | Chosen (`hides_nulls`). |

**Cost.** In a table with imports, each file that would go has its footer and its partition's columns read, twice and one file after another. So has every other imported file, if a null partition is replaced. It was not timed.
Files are not read if they do not store the column, as Hive's do not, or if they are named as lazyjoin and Iceberg's libraries name theirs.

`a_partition_is_not_replaced_if_an_imported_file_counts_too_few_nulls` covers both partitions, a sound file that is still replaced, and the null that is read.
