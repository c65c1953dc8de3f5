# Random pipelines with the Spark plugin on and off

After the fixes of B65 to B74, the model that made them compared random pipelines on three executors. Each joined 250,000 rows to 100,000, with structs, lists and maps, and wrote plain Parquet.
The seed chose the kind of join, a filter that might overflow, a sort, repartition, cache or split after it, partition columns, the committer's algorithm, adaptive execution and generated code. It also chose whether and when to kill one executor.

| Spark | Pipelines | With a kill | Joined by lazyjoin | Of those, written by the workers | Given back | Left to Spark | Other count or checksum, or an error |
|---|---|---|---|---|---|---|---|
| 4.1.4 | 41 | 19 | 34 | 18 | 3 | 4 | 0 |
| 4.3.0 | 36 | 16 | 24 | 9 | 9 | 3 | 0 |

Delta and Iceberg were not part of it, ANSI mode was off, and no run lost two executors at once. The script was not kept.

## As a test, with Delta and Iceberg

`spark/tests/test_random_pipelines.py` replaces that script. Each input and the target may be Parquet, Delta or Iceberg, and the target is created, appended to or overwritten. The seed also chooses latest rows, a lookup, one of six steps after the join, and any of 13 settings.
It compares the schema, count and checksum with those of the same pipeline with the plugin off. One, two or all three executors are killed in one of four phases: as the join starts, while its command runs, just after it, or once Spark's next stage has finished a task.
CI runs five seeds, and `--long` runs 60 on each Spark.

| Spark | Seeds | Joined by lazyjoin | Of those, written by the workers | Given back, or left to Spark | Kills in the four phases | Differences or errors |
|---|---|---|---|---|---|---|
| 4.1.4 | 0 to 44 | 24 | 1 Parquet, 5 Delta, 3 Iceberg | 21 | 5, 1, 5, 6 | 0 |
| 4.3.0 | 0 to 24 | 19 | 3 Parquet | 6 | 5, 5, 3, 2 | 0 |

Delta and Iceberg have no release for 4.3. The run on 4.1 was stopped for lack of time. Only one of its kills met a running command, so the workers' bandwidth is now limited, as it was for 4.3.

Pipelines stayed in Spark for a split, for `caseSensitive`, and for a filter that is made to overflow. One more reason was not known: a Delta table that a write to Iceberg reads has no prepared list of files, so the plugin takes it for part of a Delta command.
That costs only speed. `EXPLAIN` and the manual now name the case.

After the second fix of [K38](bug-k38-a-cached-join-with-both-zeros.md), the seeds 100 to 111 on 4.1.4 and 200 to 211 on 4.3.0 showed no difference. Of those, 7 and 8 were joined by lazyjoin, and 7 on each had a kill.
