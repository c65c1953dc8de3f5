# B222: commits broke two rules of the Delta protocol

**Found by** a model that read the protocol's requirements for writers against our commits. Both are rules of features that we claim to support.

**Iceberg compatibility.** A partitioned table with `icebergCompatV2` enabled must not be replaced with other partition columns. `--replace --partition-by z` committed, and so did `--overwrite-schema`, which removes the partitioning.
Both are now refused before any work. The rule speaks only of partitioned tables, so one with no partitions may still gain some. To switch the feature off in the same commit would also be lawful, but would cut off the table's Iceberg readers unasked.

**Clustering.** Every added file must have statistics of the clustering columns. We wrote them only for the first `delta.dataSkippingNumIndexedCols` columns.
To index all columns of a clustered table would have been one line, but would enlarge the log of a wide table tenfold at 320 columns. So the commit asks the kernel for the clustering columns and adds just those.
That costs a clustered table one more search of its log for each commit, and other tables nothing. Files that were committed before keep their statistics, and readers simply cannot skip them.

**The tests** are `a_table_that_is_compatible_with_iceberg_keeps_its_partition_columns` and `a_clustering_column_has_statistics_even_beyond_the_indexed_ones`. Both failed before the fix.
