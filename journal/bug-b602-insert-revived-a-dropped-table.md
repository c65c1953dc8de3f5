# B602: an `INSERT` made a dropped table again

**Found by** an independent review by a model. A table was dropped while an `INSERT` of two of its four columns ran. Both exited with 0, and the table was back with two columns and no partitions.

**Cause.** To the leader an `INSERT` was an append, which makes its table if there is none. Only the client had checked that it exists. The check of a job that reads its own table also passed if the name was gone.

**Fix.** An `INSERT` expects the table for which it was compiled, and a job that reads its table expects those rows. The commit checks that against the [lineage](lineage.md). A table that changes between the compilation and the start has the statement compiled again. This deletes the leader's step that failed some jobs ahead of a drop.

**Cost.** An `INSERT` exits with 1 if its table is replaced meanwhile, unless that is by its own rows with the very same columns. So does a `--replace` that reads its own table, if that is dropped.

**Test.** The first two tests of `end-to-end/tests/binary/lineage.rs`, and the simulator's `HISTORY_SEEDS`.
