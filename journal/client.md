# What a client may claim

A scheduler acts on the exit code. Exit 1 says that nothing was published, so it must never be a guess.

- The client counts requests that it sent and that no coordinator refused. While that count is zero, giving up is exit 1.
  Otherwise it is exit 3. A paused coordinator never finishes the TLS handshake, so it is sent nothing and causes no doubt.
- That count knows only this run. A review found two guesses left. A retry under the same `--job-id` that reached no leader
  exited with 1, though the first try might have committed, and the runbook then advises a new id. And a load whose poll
  gave up exited with 1, though it might have named its files meanwhile. Now the first is exit 3, and a load says 1 only
  once its cancel has been answered.
- Every request is safe to repeat. So the client does not try coordinators in turn, which would cost a timeout for each
  paused one. It asks them all, and takes the first real answer. After that it asks only the leader, until that is two
  seconds late.
- A cluster that is silent gets 14 s. One that answers but has no leader gets `--patience`.
  The chaos run then cut all power for 25 s just as joins with `--patience 60s` were starting, and they gave up. So a job or a reader whose `--patience`
  is given now gets all of it. To do that always would make a mistyped address cost two minutes.

One wrong guess: any answer but "not formed" was taken as lasting proof of a quorum. A coordinator that has only just
started says "I do not lead" before it knows that it is not formed. The test of a cluster without `init` then took 120 s,
not 14, in one run of three. Now only each coordinator's latest answer counts.

## Readers and slow links

An export asked whichever holder had the fewest transfers open, and we took that to avoid a slow one. It only limits the harm: the slow holder still had as many transfers as any other, and the export ended with its last file.
Those transfers also took an uplink that running joins needed. The leader already rates each link, so the roster now says which workers send slowly, and readers ask those last.

In a chaos round with one slow worker of five, the exports of one run took 2.9 to 6.9 s before, and those of four runs 1.6 to 5.3 s after. They overlapped each other and several joins, so that is only a sign.
The leader forgets its ratings between nights, and then the old rule is all there is.

## Panics

Tokio catches a task's panic, which would leave a node that heartbeats and never finishes. `panic = "abort"` would let
one damaged Parquet footer kill every worker that reads it, as the library panics on some. So the panic hook aborts,
unless `lazyjoin-rows` says that this thread is inside its footer parser.

## The join in one process

It runs the real coordinator and worker, so there is one engine to test. Loading the inputs would have copied them.
They are attached instead, with `/` as the worker's `--input`, behind keys that exist only in that process. The store is
beside the output, so segments become the result by renaming.

It first used three of 32 cores: 8.3 s for 602 MB. Placement gave a worker a claim only if its link would carry it before
the job's end, and a job with no traffic always seems about to end. A lone worker now gets claims until its room is
full, and the same join takes 2.6 s. Both are single runs of a debug build, on a busy machine.

## What the Python reader fetches, and how it was tried

As of release 0.2.

- **Every row once, or an error.** Each MiB passes its checksum before it is decoded. If a worker dies,
  stalls or has a damaged copy, the same MiB is asked of the other holder. If no copy can be reached for
  `stall_timeout` (30 s), the stream raises. Rows that came before the error are correct.
- **Only the chosen columns.** With `columns`, workers send just those and each file's footer. They still read and check every MiB that holds some of them.
- **Only the matching rows.** `where="day = '2027-01-05'"` is an expression, as in a join's filters. Files and row groups that its
  folders or statistics rule out are skipped. Of the rest its own columns are fetched, and the others only from row groups that have a match. `num_rows` then has to read the rows.

Use pyarrow 16, DuckDB 1.5 and Polars 1.35, or later ones. DuckDB 1.4 cannot scan a stream twice in one query,
and Polars 1.20 miscounted the rows of one. Polars 1.35 raises a failed stream as a `PanicException`.

running, or else the one after the last that failed. A try counts as running until enough workers have recorded its failure. So call it on every try, and keep no state of your own. A task whose

The retry logic is tested in `python/tests/test_retries.py`. The DAG itself was run by hand under Airflow
3.3.2, through a killed task, exit code 3, a failed job, a cancel and bad input.
