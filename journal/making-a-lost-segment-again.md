# Making a lost segment again

With the Spark plugin, killing two of six executors while Spark read a join's result failed the query, since some segment had both copies there. Spark alone survives that, because it can compute any partition again.
lazyjoin could not: where a join is cut into segments depends on timing, so a second run mixes lost rows with rows that finished tasks have already passed on.

- **Report a failed fetch, and mark the stage as indeterminate.** Spark then repeats every reader, but it aborts if they are the last stage and one has finished.
- **Keep more copies.** That costs every query, and any number can be lost.
- **Filter a second run by the key's hash.** The result may lack the key, and a hot key is cut by splits.
- **Join the lost cover inside the reading task.** Every such task would scan the whole input alone.
- **Reopen the ledger for the lost covers only.** That saves the shuffle of the rest, but not the scan, and the inputs would stay pinned. Neighbouring covers would still need keeping apart.
- **Run the whole join again, with the first plan, and keep each task inside one first segment.** This was chosen, and the others were not built.

The rows of a cover follow from the plan. `--keep-cuts` has the catalog keep the plan and the covers with the table, and `--cut-like` repeats them. The scheduler changed by one line, which clips each task. The new result is checked by its own ledger, and the reader compares the number of rows with the first run's.
A Spark task asks the driver where its segments are now. One that loses its segment halfway ends as killed, which Spark retries without counting a failure.

A loss costs one whole join, where Spark alone repeats only the lost part. The second run has no Spark job of its own, which could not get cores from the tasks that wait for it.
A task that was reading from the lost workers first waits out the 30 s stall timeout of `cat`. With two and with four of six executors killed during the read, the query now gives the right rows. A test kills all three of three after one task has finished, and failed before.
