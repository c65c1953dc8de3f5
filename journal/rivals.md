# Writers that can erase a commit

## The problem

A commit to a Delta table creates the next entry of its log on the condition that it is absent. That keeps two writers apart only if both state the condition.
Delta's guide to storage says that Spark does so in S3 from Delta 4.5, with Hadoop 3.4.2. Before that it looks for the entry, and then puts it with no condition.

Spark 4.1.4 with Delta 4.4.1 and lazyjoin appended to one table on an S3 server that delayed Spark's put until lazyjoin had ended. lazyjoin exited with 0, and the table had none of its 1,000 rows.
This was the one known way to lose a confirmed commit. The code calls such a writer a *rival*.

## Options

| Option | Why, or why not |
|---|---|
| Wait after the commit, and read it again | The rival's put can be delayed for any time, so this only narrows the window, and slows every job. |
| Join the rival's own protocol | Spark's default lock is inside its driver. DynamoDB would cover only those who have set it up. |
| Warn, and go on | The rows are lost all the same. |
| Allow only writers that are known to be safe | Every small tool that writes a log by the protocol would be refused, and a writer need not name itself. |
| **Refuse the writers that are known to be unsafe, unless the store stops them** | Chosen. `--sole-writer` lets the user vouch that they never overlap. |

## Who is a rival

| Writer | How the log shows it | Source |
|---|---|---|
| Spark, Delta below 4.5 | `engineInfo`. Early releases have none, but have `isBlindAppend`. | run, for 4.4.1; the early releases from memory |
| Delta Kernel in Java, any version | `engineInfo` | `LogStoreProvider` still defaults to `S3SingleDriverLogStore` at 4546d99a |
| Delta Standalone | `engineInfo` | from memory: it has the same log stores |
| Databricks | `engineInfo` | from memory: it has a commit service of its own. Nothing was found that shows a version with a condition. |
| delta-rs below 0.23 | `clientVersion`, which may be in the entry's *last* line | its commit dae29bc22 made the condition the default |
| Trino below 457 | `clusterId` | the notes of release 457 |
| Any writer with a lock | `.tmp/`, `_commit_*`, `_sb_lock/` | the source of each |

A later version that is set up to use no condition looks the same as a safe one. Only the bucket's policy stops it.

The last 1,000 versions count. lazyjoin cleans no log, so with no limit one commit by Spark would count for ever, and the cost would have no bound.
At the commit, only the versions since the job began are read again, with the one before them and the recorded ones.

## The probe

If the log shows a rival, a worker creates `_delta_log/_JOB-ow.json` and puts it again with no condition. A denial shows that a rival's write would be denied too.
The name has 20 characters before `.json`, so that a policy for exactly the log's entries covers it. A policy for `*.json` would also deny V2 checkpoints and compacted logs, which are written with no condition.
Overwriting, and not just creating, also finds a store that denies every overwrite. Reading the policy itself needs a right that writers seldom have, and an interpreter of policies.
The probe cannot tell a policy that binds only lazyjoin's own role, so the guarantees say that it must bind all.

## The first commit of a rival

Nothing announces it, and it erases the entry together with the receipt in it. So the evidence must lie elsewhere.

- The catalog would not do. A cluster may live for one job, and a join may have none.
- The job's folder would not do. Finding it means listing the whole table, and a vacuum deletes the files that show it.
- A record that is written *before* the commit cannot tell a loss from a crash or a lost race.

So whoever is about to report a commit first creates `_delta_log/_lazyjoin/commit-VERSION`, which holds the job's name. The next job lists those. An entry that is still lazyjoin's proves its commit.
Otherwise the entry was cleaned away or overwritten, and the table's receipts say which. That pass over the log is made only then.
The last 16 records are kept and not just one, since a delayed put can land after the next job has looked. The record of a loss stays until the user deletes it.

A repeat of the lost job is refused, and does not run again. An old `--replace` would otherwise undo the nights after it.

## Iceberg without a catalog

It has the same rival. With Iceberg 1.12.0 and Spark's `hadoop` catalog, the rename of `v2.metadata.json` reached the server as a copy with no condition, and erased a commit of 1,000 rows.
The spec calls the scheme unsafe on local disks too. Google's connector renames on the condition of generation 0, by its source. Azure's is taken to refuse an existing target, which was not checked.
A snapshot does not show how it was committed, so any other program counts. A commit that adds no snapshot shows too, since each of lazyjoin's adds one file and one snapshot.

The [version hint](bug-new-unknown-is-never-committed.md#what-is-still-open) has a second danger where a store cannot replace a file on a condition: our own late write can hide another program's first commit.
A probe finds such a store, and every commit but the table's first then takes `--sole-writer`. A command with no cluster on a local disk is spared. Its rename cannot outlive it, and it reads the hint again before it exits with 0.
It must be killed between the two, during another program's first commit, which the guarantees assume away in any case.

## What it costs

A small append with no cluster, on a server with 50 ms of latency, in a debug build on a busy machine. Each was run once.

| Versions in the log | `--job-id` | Before | After |
|---|---|---|---|
| 5 | no | 99 GETs, 4.0 s | 111, 4.1 s |
| 5 | yes | 132, 4.6 s | 138, 4.9 s |
| 1,000 | no | 85, 5.5 s | 1,094, 9.0 s |
| 1,000 | yes | 1,109, 10.2 s | 1,116, 10.1 s |

A job with an id already read the first line of every entry, for the ids of release 0.1, and that pass now serves both. Each commit adds one put.

## The checks

`cli/tests/binary/rivals.rs` imitates the rivals. The race was also run with the real Spark, in both orders. With Spark first, the join was refused. With lazyjoin first, its commit was erased, the repeat exited with 2,
and the next job named the loss. Spark's `VACUUM` left the records. The policy was only imitated.

One wrong guess was caught by reading: the first version listed an Iceberg table's records after it had loaded the table, and would have called a concurrent job's commit lost. A missing snapshot is now looked for again.
