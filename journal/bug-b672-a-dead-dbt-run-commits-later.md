# B672: the job of a killed dbt run committed later

**Found by** an independent review by a model. `dbt run` got SIGTERM and was run again, and a night had 120,000 rows for 60,000 scans. A dead run also replaced a mended table, a snapshot got two current rows for each key,
and `dbt retry` after an outage appended a night again.

**Cause.** A job outlives its command, and each had a random id. No run looked for an earlier one's jobs. A snapshot compared in one job and merged in another.

**Fix.** [The design](taking-over-a-dbt-run.md) has the options.
- Each job's id starts with a digest of its model's table. Before dbt compiles a model, the adapter cancels such jobs, waits for the table's other writers, and asks again whether the table exists.
- The kernel ends a job's command with dbt, so that it cannot submit after that look.
- If the earlier job has committed, the next run does not write the same rows again, as for B683.
- A snapshot is one `MERGE`, with the comparison as its source.

**Cost.** One to four more reads of the catalog for each model. Of two live runs of one model, the later cancels the earlier's job. A model waits as long as another program writes its table.

**Tests.** `python/dbt_tests/test_faults.py`: a run dies after each of its changes in turn, in four kinds of model, and the next must give the tables of a clean run. One test kills a real process.
