# What a repeat is told, and what a commit must assume

Four known issues of commits could mislead a user. Each was either fixed, or shown to be beyond any writer and made an [assumption](../docs/reference/guarantees.md#assumptions).

## A repeat asks the table

A cluster answered the repeat of an ended job from its catalog, unless the outcome was unknown. The catalog can be wrong both ways: a [rival](rivals.md) can erase a commit, and a restored copy of the cluster can commit a job that failed here.
So every repeat of a join into a Delta or Iceberg table now has a worker look there (`leader/src/objects/searches.rs`). That removed the special case.

- A failed job whose commit is found becomes committed, for `lazyjoin job` too. If the table cannot be asked, the failure stands: the same bad credentials may have caused it.
- A committed job whose commit is missing is refused with exit code 2, as one whose table on the cluster was dropped already is. If the table cannot be asked, the exit code is 3, since 0 tells a scheduler to read on.
- The search goes by the reported version as well as by the job's number. A job that only found an earlier run's commit has another number than the receipt, and would seem lost.

The cost is one read of the table for each repeat, and a wait of one stall timeout if the store is down.

**The first report of the failure remains an assumption.** A cancel or a stall timeout must work while the store is down, and the store is all that two copies of a cluster share.
Even a look at the table proves nothing, since the copy can commit just after it.

## Counts of matches

The commit now records them. Iceberg has them in the snapshot's summary and at the end of the job's property, and a plain folder in its record of jobs.
Delta has them in a second `txn` action, which costs one more row in each checkpoint for each job. `commitInfo` would be cleaned away. Appending them to the receipt was the first plan,
but d6c88c6 parses exactly six numbers there. It would miss the receipt, and commit the job again. In Iceberg it falls back on the snapshot, and a second property would break the promise of one for each job.
A commit of an earlier release has no counts, and its repeat still reports `null`.

## Late writes

Both formats commit by creating one object of a fixed name. A store can make that depend only on the absence of that object, and it is absent in the old table and in one that was made again with as many versions.
Every check comes before the request is sent, and no check afterwards can take back a version that others may have read. Every writer of these formats has the same gap, so it is an assumption.
[The check afterwards](bug-new-an-intent-and-another-table.md#what-is-still-open) stays, with its tests. The test that was expected to fail only showed that a store accepts the write, and was deleted.

## The ids of release 0.1

[Two cleaned tables](bug-l9-unread-commits.md#the-ids-of-release-01) that 0.1 wrote under different ids differ in nothing that depends on the id. No program can refuse the id on one and accept it on the other, so that too is an assumption,
and its expected failure was deleted.
