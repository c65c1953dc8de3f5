# B603: racing inserts added one key four times

**Found by** an independent review by a model. Four clients ran `INSERT … WHERE NOT EXISTS` for one key, and all added it. An `INSERT` that read its own table also brought back rows that a rival had deleted.

**Cause.** An append was exempt from every check, since it removes nothing. But what it adds can depend on what it has read. Delta and Iceberg had the same exemption, and there a `--replace-partitions` watched only the partitions that it wrote.

**Fix.** On the cluster, a job that reads its own table expects those very rows at its commit. See [lineage](lineage.md). In Delta and Iceberg, any change of rows since the version that the job has listed is a conflict.
A table that a user has attached is a state that was chosen then, and may be old on purpose, so its rows can still be appended. Blind appends never fail each other.

**Cost.** Such jobs now exit with 1 where they used to follow their rival. That includes two `--replace-partitions` of different partitions that both read their Delta or Iceberg table, as it always has on the cluster.

**Test.** `a_job_that_reads_its_own_table_commits_only_onto_the_rows_that_it_has_read` and its neighbour for Delta and Iceberg in `end-to-end/tests/binary/lineage.rs`, and the simulator's `HISTORY_SEEDS`.
