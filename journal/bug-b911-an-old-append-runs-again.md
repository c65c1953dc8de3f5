# B911: after `recover`, an append from 20,000 chosen ids ago ran again

**Found by** a model, by reading the bounds of [the lineage](lineage.md). It was shown on a worker's records, and not on a cluster.

**How it showed.** The catalog keeps every chosen id, but a table lists only 10,000 and a worker recorded only 20,000. After a loss of the coordinators, the repeat of an older append was a new job, and added its rows again with exit code 0.

**Fix.** A worker moves a name that leaves its folder of records into one file, and syncs that first. A new worker takes over all names. So the repeat exits with 2 and says that the job has committed.

To say only that names are forgotten would not have helped: no new id can be told from a forgotten one, so every job would have been refused or warned.

**What is left.** Generated ids are still refused only among the latest 20,000 after a recovery. There is one for each printed `SELECT`, and only a user who copies one repeats it.

**Cost.** About 36 bytes on each worker for each chosen id, for good, as the catalog has 20. `recover` fetches them from every worker.

**Tests.** `no_chosen_name_is_forgotten_whether_it_was_witnessed_or_taken_over` and `a_torn_line_is_no_name_and_spoils_no_other`, in the worker's `store`.
