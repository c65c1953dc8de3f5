# A worker with almost no descriptors left aborted when it opened a Delta table

This bug has no number. [The outside audit](../docs/development/audit.md) found it in seed 300104.

## How it showed

With one to three descriptors free, a worker panicked as it opened a Delta table, and a panic ends the process. The leader then asked the next worker, so one attach ended all three of a cluster. Nothing was lost.

## What caused it

`delta_kernel` reads a log on a runtime of its own, which needs several descriptors and a thread. Its executor panics if it cannot have them.

## The fix

A log is now read on an executor of ours, whose start can fail (`storage/src/delta/executor.rs`). That is a passing fault, and the leader asks again. A search for other such places found these:

| The place | What happened | The fix |
|---|---|---|
| A worker's pool of threads had none, and the system refused one. | The worker aborted. | The work stays queued, and the pool asks again (`worker/src/pool.rs`). |
| The same for Tokio's blocking threads, which also resolve names. | Tokio panics, by its source. | Each runtime keeps one such thread, so Tokio queues the work (`wire/src/options.rs`). |
| The thread that decodes a Delta checkpoint was refused. | The table was called unreadable, by reading the code. | It is a passing fault. No test shows it. |
| A store's client could not open its profile, credentials or certificates. | The store was called misconfigured. By reading the code, a client could also be made and kept without the default profile. | It is a passing fault, and so is a renewal of a profile's keys that finds no descriptor (`storage/src/stores`). |
| An attach could not open a folder or a file of `--input`. | It failed at once, mostly with exit code 2 and the advice to rewrite the file. | The worker tries again for 10 s. The attach then exits with 1, and names the lack of descriptors. |

The libraries for Iceberg and `object_store` start no runtime or thread of their own, and the one for HDFS is given the worker's runtime. The runtime that writes a Delta checkpoint could already fail without harm.
A node that lacks a thread as it starts may still end at once.

## The tests

Four tests in `cli/tests/binary/descriptors.rs` fail without the fix:

- `a_worker_with_its_last_descriptors_opens_a_delta_table_once_it_has_more`
- `nodes_that_can_start_no_thread_do_their_work_once_they_can`
- `a_worker_with_no_descriptor_for_its_profile_does_not_call_its_store_misconfigured`
- `an_attach_does_not_blame_its_files_for_a_lack_of_descriptors`

The audit's round `last_descriptors` finds no violation with seed 300117, which had six.
A sweep, run by hand, left first the workers and then the coordinators each number of descriptors from 0 to 8 for two seconds. Meanwhile it ran `attach` of an input, of Parquet, of Delta and of Iceberg, `load`, `export`, `head`, `status`,
`recover --dry-run`, a dry run, and joins into the cluster, into Delta and into Iceberg. The tables lay in a shared folder, and for the workers also in S3. It found the last row of the table above. With that fixed, every command exited with 0 and no node ended.
HDFS, Google Cloud Storage, Azure, TLS and Iceberg catalogs were not swept.

## What it cost

Each process has one more thread, which sleeps, and a coordinator has three. A Delta log in object storage has one more while it is open. A store's client is made only while three descriptors are free.
A node that is refused threads now waits as one whose threads hang, where it used to end and could be restarted. No format or protocol has changed.

## The attempt to break it

An independent review found no fault. It compared the executor with the kernel's, which starts, blocks and ends in the same way. It read the pools and the kept thread for a deadlock, and each new passing fault for a bad file or setting that it could hide.
Only the system's own errors for a refused thread or descriptor are tried again. It then refused a worker and a coordinator every thread while an attach waited, and each exited with 0 within about a second of SIGTERM.
The four tests passed eleven times while all their processes were stopped at random, for up to 8 s at a time. They use a clock only to let the shortage last, and no existing test was changed.
