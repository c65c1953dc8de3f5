# Random pipelines with the Spark plugin on and off

After the fixes of B65 to B74, the model that made them compared random pipelines on three executors. Each joined 250,000 rows to 100,000, with structs, lists and maps, and wrote plain Parquet.
The seed chose the kind of join, a filter that might overflow, a sort, repartition, cache or split after it, partition columns, the committer's algorithm, adaptive execution and generated code. It also chose whether and when to kill one executor.

| Spark | Pipelines | With a kill | Joined by lazyjoin | Of those, written by the workers | Given back | Left to Spark | Other count or checksum, or an error |
|---|---|---|---|---|---|---|---|
| 4.1.4 | 41 | 19 | 34 | 18 | 3 | 4 | 0 |
| 4.3.0 | 36 | 16 | 24 | 9 | 9 | 3 | 0 |

Delta and Iceberg were not part of it, ANSI mode was off, and no run lost two executors at once. The script was not kept.
