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

An independent review found two ways in which a client that forges requests could fill the coordinators' memory. The old limit on bytes had bounded both.

- A load was never abridged, although its write's options, which have no effect, may take 4 MiB. That allowed 40 GB. They are now dropped like any others
  (`the_catalog_does_not_grow_with_the_options_of_loads`).
- A logged refusal quoted an unknown column whole, and 1,000,053 bytes of one were kept. That allowed 10 GB. It is now cut to 8 KiB like any other failure
  (`a_logged_refusal_does_not_quote_a_long_request_whole`).

Both tests failed before these changes. The review then had three real coordinators log 10,000 refusals, each with four names of 4 KiB, in 58 s. The leader stayed the same, with a peak of
1.1 GB of memory, and a data folder took 238 MB afterwards. The cluster took a load, then lost its leader and that leader's disk and took another load within 2 s, and then restarted all
coordinators and ran a join within 8 s. That was on loopback, and slow links were not tried.

The review read each use of an ended job's request: the clean-up, the overview, `job`, the warning about changed inputs, manifests and recovery. Each needs only what an abridged request keeps.
Whether a request is abridged depends only on replicated state. It found no real command that attaches with other arguments, or is refused with the same.

The changed test is sound. Its old form demanded the bug, and its limits are the same. It makes only one field long, which is how it missed the two cases above.

A second review read those two changes and their tests, and found no fault. It ran nothing against them.
