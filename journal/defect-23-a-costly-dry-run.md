# Defect 23: a reader's dry run occupied the workers

## How it showed

Twelve nested `nullif` around a text of 100 kB kept workers busy after the answer, at 432 MiB on `--memory 128MiB`.

## What caused it

The limit counted nodes and not their repetitions or bytes, a batch was evaluated whole, and nothing told a worker to stop.

## The fix

Repetitions and bytes are counted, batches are cut to fit, and the leader cancels what nobody waits for. [The limits of
predicates](predicate-limits.md) has the details, and [C1](bug-c1-filter-stops-the-leader.md) the leader's side.

## The tests

`a_predicate_that_would_cost_too_much_is_refused_and_a_heavy_one_stays_within_memory` and
`workers_stop_a_dry_run_that_was_answered_or_whose_client_has_gone`, in `cli/tests/binary/predicate_limits.rs`.

## What it cost

Very large predicates are refused, and a `LIKE` pattern has at most 256 characters.

## The attempt to break it

With a reader's key, that filter was refused at once, and so were the same nest of `BETWEEN` and of `CASE`, and a pattern of 15,000 characters. A nest
of `coalesce` was answered in 0.6 s. The workers were idle after each and peaked at 48 MiB, and a join then committed.

## What a dry run does today

As of release 0.2.

- Sizes come from footers, and from trying the predicate on up to 32 splits of each side. If it fails
  on one of those rows, so does the dry run.
- Workers stop trying the predicate as soon as the dry run is answered, or its client has gone. The
  leader plans four dry runs at a time, and others wait. It checks their filters on other threads than
  the one that runs the cluster, and than those that check real joins.
- For an output in S3, a worker writes one small object there and deletes it. It has 7 s for that.
  Read-only keys will do for a dry run only if it names no `s3://` folder.
- The time is that of the links, kept full, with a result as large as its input. It includes a store's download and upload, and the merging of small files. Rates are
  those measured now, or else by the latest join. Until there are any, it says that it does not know.
