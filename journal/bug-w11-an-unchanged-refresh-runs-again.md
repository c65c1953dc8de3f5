# W11: after `recover`, the id of an `unchanged` refresh ran again

**Found by** a model that listed the promises. Another saw it bring back the name of a dropped table.

**Cause.** A recovery learns of a job from its manifest, or from the record that its version was dropped. Such a refresh makes no version, so it left neither.

**Fix.** If a user chose its id, the catalog notes the job as it notes a dropped version, and workers record the id as spent before the client is told. After a recovery a repeat exits with 2.
An old log that is replayed gains these records too, which changes nothing else.

**Cost.** Such a refresh waits for one more exchange with the workers, and takes one of the 20,000 records that each keeps, as a refresh that writes does.

**Test.** `the_id_of_an_unchanged_refresh_does_not_run_again_after_a_recovery`, in `records_of_drops.rs`.

## On another cluster

Another cluster, or a join with none, found no trace of the id in a Delta or Iceberg table. With other inputs or arguments it committed under that id.

| Option | Verdict |
|---|---|
| An empty commit with a receipt | The manual promises that such a table keeps its version, and the commit could conflict with other writers. |
| Add the id to the last refresh's record | That is named by its checksum, and the next refresh deletes it. |
| One object for each id, beside the table | Kept. |

**Fix.** Before such a refresh ends, a worker writes its receipt to `_lazyjoin/unchanged/HASH`, which the clean-up of hidden files leaves alone. Every job with a chosen id reads that object when it first asks its table.
Other arguments or inputs are refused with exit code 2. A true repeat says `unchanged` again while the table has that version, and otherwise exits with 2 and says that it committed earlier, as for a table on the cluster.
The receipt counts only while the table's history has that version and its author, by [the test that repeats use](bug-b44-a-repeat-confirmed-too-much.md#a-restored-table). So it does not outlive a restore.

A job that is cancelled between that write and its end leaves a receipt. It says only that the table was right for those inputs, which is true.

**Cost.** One read of a missing object for each job with a `--job-id` into a Delta or Iceberg table. One write of under 100 bytes for each such `unchanged` refresh, which stays, and is listed by later refreshes. Refreshes of earlier releases have no receipt.

**Test.** `the_id_of_an_unchanged_refresh_does_not_run_again_elsewhere`, in `earlier_runs.rs`.
