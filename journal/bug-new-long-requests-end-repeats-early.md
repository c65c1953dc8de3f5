# After long requests, a repeated job id was refused too soon

This bug has no number. It broke P22.

## How it showed

An independent review compared the promises with their first texts. A repeat must attach for the last 10,000 jobs. After 64 requests of 128 KiB it was
refused with exit code 2, unless its job had a table on the cluster, which a Delta or Iceberg job never has. No job ran twice.

## What caused it

To bound the catalog, [the fix of A3](bug-a3-job-id-runs-again.md) dropped whole records once their requests took 8 MiB together.

## The fix

Only the count drops a record. While the requests take more than 8 MiB, each that ceases to be among the latest 50 is abridged: a digest of 128 bits takes the place of
its keys, columns, predicates and layout. The outcome and the names stay. A repeat is compared with the record both whole and abridged.

## The tests

`a_repeat_attaches_to_its_job_after_many_long_requests`, in `leader/tests/scripted/main.rs`, and
`a_repeat_is_recognized_for_10_000_jobs_however_long_their_requests_are`, in `catalog/tests/names.rs`.

`the_catalog_does_not_grow_with_jobs_whose_names_nobody_chose` demanded that the catalog stop growing after 200 long requests, which was this bug. It now
demands the same, with the same limits, after 10,200. Its requests are long by their filters, since the leader refuses so long a folder.

## What it cost

No stored type and no message has changed, since an abridged request has the form of a whole one. Its digest is of the request's encoding, so a change to that
encoding must mind it. The catalog may hold 10,000 abridged records on top of the 8 MiB. Each takes about a hundred bytes, and its outcome, and its four names of at most 4 KiB each.
A record that was dropped before this fix stays dropped.

## The attempt to break it

Not yet made.
