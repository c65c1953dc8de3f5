# Appending to Delta tables that others write too

The first Delta writer replaced a whole table that it had made itself. A nightly join more often adds a day to a partitioned table that
Spark made, and that other jobs write meanwhile.

## One engine, and adapters

The engine is told a layout: names, types, field ids, `NOT NULL` and partition fields. It gives back files with partition values and statistics. An
adapter has three calls: *prepare* before the job, *intend* when the files are listed, and *publish*. Delta is one adapter. Another only writes
the list, for a caller such as Spark that commits by itself.

delta_kernel reads everything that the adapter needs: the snapshot, the transaction ids, the commits since the job began, and the marks for
row ids and in-commit timestamps. It also writes the checkpoints. The commit's JSON is still ours, because any worker must be able to make the same
commit for one fixed version, long after the intent was logged. The kernel's own transaction was not tried.

Our code reads one thing of the log: the first line of a version, to see who wrote it. A bound job must be able to end even if the winner has
switched on a feature that the kernel cannot read.

## A lost race

[At first](s3.md#two-commit-points) a lost race failed the job. That is too harsh for an append after two hours of work.

- Publishing could have gone on to the next version by itself. But then a paused worker and its replacement could each be at another version, and only a
  check of the log, which is not atomic with the write, would keep both from committing. So an intent names one version, and all who
  work on it race for the same key.
- Once another writer has that version, no request that is still in flight can land. So the job is unbound by a logged entry, checks what was
  written, and logs a new intent. An answer about an older intent is ignored.
- Whatever can refuse a commit is checked before the intent, down to building the whole commit once. A bound job cannot fail.

## What conflicts

Spark's default isolation lets an overwrite pass over a concurrent blind append. Here an overwrite fails if anyone has changed rows that
it would remove since the job began, because nobody who asked for the overwrite had seen those. Compactions change no rows, and do not count. The one
exception keeps the old behaviour: of two lazyjoin jobs that replace a whole table, the later one wins.

A review found that "since the job began" was too late for a join that replaces its own input. The input is listed before the join is planned, and the destination was
looked at after, so an append between the two was removed unseen. The listing now reports its version, and the client passes it on as the base of the write, in Delta and Iceberg alike.
Refusing any later version would have been simpler, but a compaction would then fail the join. The exception above does not apply to such a join, whose result is made from the replaced rows.

## Retries

A cluster remembers its jobs' ids, but a join with no cluster remembers nothing, and a second append would double the rows. So each
commit has a `txn` action under the job's id, and a fingerprint of its arguments and inputs. The transaction survives in checkpoints. The fingerprint goes when
the log is cleaned up, and from then on the id is refused.

## Evidence

The simulator has a family of seeds with a modelled table. A third of its writes time out and land up to two seconds later, and another writer takes a quarter of the versions.
Two planted bugs fail 331 and 29 of its first 400 seeds: writing before the witnesses, and taking a timeout for a lost race. The real code passes 20,000 seeds, with 7,842 lost races.

It found no wrong commit, and two wrong explanations. One named neither a worker nor a table. The other blamed the store, or said that no worker was up, when one worker
was up and an intent was waiting for its second witness. It also showed that a commit can be reported before workers have witnessed the entry that ends the job. That is
safe, since the intent was witnessed and leads any leader back to the table, so the simulator now asks for the intent's witnesses.

In the chaos run, every other table is now partitioned and half of its joins append, and `deltalake` overwrites as well as appends. `chaos delta --seed 2 --clusters 6 --rounds 18`
ran 216 joins with no violation. Of those, 157 committed, 30 were cancelled, 19 conflicted with another writer, and 10 did not fit a table that `deltalake` had created.

`spark-delta/read_back.py` was run with Spark 4.1.4 and delta-spark 4.4.1. Spark defined tables with deletion vectors, row tracking, in-commit timestamps, a change data feed, V2 checkpoints
and each kind of column mapping. It read back what lazyjoin wrote to them, also with filters at the very edge of the statistics, and went on to delete from and optimize them. `deltalake` and Polars are in the tests.

The planted bug of disowning one's own write was no longer caught, because the job then found its transaction id in the table and ended well. For a while the planted bug hid the transaction id too, but that left the milder bug uncaught, and it is harmful: it frees a committed job of its intent, so a cancel would delete the job's files.
The chaos run submits each job once, so its judge now rejects the warning that an earlier run had committed, and the planted bug is the milder one again.

## A late list could have cost committed files

A review found this, and no run had. The cleanup learns which files were committed from the compaction's lists, and deletes those lists last. A worker that had
lost the race for a task, and was paused, could then create its own list in the gap. A repeated cleanup would believe it, and delete the winner's files, which the table names.

Never deleting the lists would have been simplest, but it leaves hidden objects in every job's folder that no vacuum removes. So the intent logs a hash of the paths
that it commits, and the cleanup deletes no data file unless the lists still have that hash.

## Finer rules of a commit

As of release 0.2.

The log gets minimums, maximums and null counts for the first 32 columns, or as many as the table asks for, so readers can skip files. A checkpoint is written at every `delta.checkpointInterval` versions,
and before or after a join whenever the commits since the last one exceed both its size and 2 MiB. If
that cannot be written, or would take more than about half of `--memory`, the worker logs a warning and the join still succeeds. A commit that has to be asked for again, as in a slow store, may also go without its checkpoint.

There is one exception, so that a nightly job can gain a column. If lazyjoin created the table and nobody else has changed its columns,
`--replace` gives it the result's, and the summary warns of it. The property `lazyjoin.schemaChecksum` marks such a table. One that release 0.1
wrote has no mark, and needs `--overwrite-schema`.

The files have one extra column, which no reader sees, unless every key is selected, is no partition column, and is stored as the signed integer, date, bytes or unbounded string that it is.

The record of what was joined, and an index of the small table, lie in `_lazyjoin/`, which readers and `VACUUM` skip. Each refresh deletes what it has superseded there, and what a crash left over a week before.

It does too if a replacement cannot be ruled out: no file that lazyjoin had written by the last refresh is left, the log's entries since then have been cleaned away, and either a `MERGE` of `deltalake` has added a column or an earlier release made that refresh.

It fails before any work if it reads the table, and the log has exactly the input's files neither at the input's version nor at the latest. That happens once the log has been made again, restored or cleaned, so attach the table again. An `--append` is not affected.

`delta.setTransactionRetentionDuration`. Such a commit also records the ids of release 0.1 that the log still shows, up to 1,000 at a time, and those are refused from then on. To find them, the first such job reads the first line of every entry.

On a local disk or in a shared folder, Spark commits by renaming a draft, `_delta_log/.VERSION.json.ID.tmp`, and that can replace a join's entry too. No flag is needed there. A join confirms its commit only once every draft for that
version has gone, and commits again if Spark has taken it. A draft that is 30 seconds old is renamed to `*.abandoned`, so if Spark has stalled for that long, Spark's commit fails. The other stores are not affected.
