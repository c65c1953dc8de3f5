# B684: Ctrl-C at the start of a dbt job was followed by its commit

**Found by** an independent review by a model. dbt printed `CANCEL`, waited 12 to 20 s, and the job replaced the table.

**Cause.** The signal ended the command, which looks like an unknown outcome, so the job was submitted again. The cancel came before the cluster had the job, and was not repeated.

**Fix.** A cancel sets a flag that ends the retries and starts no further job. It is repeated until the cluster has the job or the command has ended. The finder's case now ends after 1 s.

**Cost.** A second passes before the adapter attaches to a job again.

**Tests.** The last two of `python/dbt_tests/test_faults.py`.
