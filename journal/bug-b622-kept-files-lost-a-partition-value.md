# B622 and B628: kept files and their partition columns

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A worker had retired, and its files were kept. When the other files began to store the partition column, it was null in all kept rows, with exit code 0 (B622). When `month=01` followed `month=12`, every attach failed over a type that no file has (B628).

**Cause.** The partition columns were derived from the listed files' schemas alone. The earlier table's schema, with its own derived columns, was merged in afterwards.

**Fix.** Kept files now enter first, with the columns that they store, and the partition columns are derived once for all files. So a table is what it would be if its owner were still there: the mix of B622 is refused, and the column of B628 becomes text.

**Test.** `kept_files_have_the_partition_values_that_listed_ones_would`.

**Cost.** None.
