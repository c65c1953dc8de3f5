# B131: a refresh asked only the first holders for its changed keys

**Found by** a model that recorded clients' requests under faults. During an incremental refresh, both old workers were retired in turn, and every file kept two copies. The job failed at its stall timeout.

**Cause.** A join names the holders of its sets, its lookups and its sieve's files once, when it starts. Repairs and retirements move those files.

**Fix.** When all named holders of a stored file have failed, a worker asks the others. Every read is checked against a checksum, so it does not matter who answers.

- The leader could send each change of holders to every worker. That is a new order, and a table in each worker that must survive lost sessions, for a rare need.
- To ask the others as soon as the holders are merely slow would add hundreds of requests to each read behind a slow link.

**Cost.** None while a named holder answers. Otherwise up to one request to each worker for each read.

**Test.** `a_scan_keeps_the_classes_of_a_set_that_another_worker_holds` in `worker/tests/cluster/stages.rs`. Its worker that is told a wrong holder must now find the file. Its check of the kind of fault moved to a file that nobody has.
Lookups share that code. The same change to the sieve has no test of its own.
