# K30: more memory is outside the bound

**Found by** models that reviewed [open joins](memory-of-open-joins.md#what-is-still-open), [queries](queries-review.md), [uploads](uploads-under-throttling.md) and [metadata](bug-new-metadata-kills-every-worker.md#what-is-still-open). It has four parts, of which two are fixed.

## The list of served files

A worker kept the name of each file that it may serve, up to 32,768 of them, and got all of a table's in one order. With 8,400 names of 3.5 kB, `describe` took it from 29 to 63 MiB.

To cut the list at so many bytes was not built, since a read of the other files would then need a leader. The worker now keeps 16 bytes for each file: two hashes with secret keys, so that no reader can aim at a file that is not allowed.
The leader sends at most 1 MiB of names in an order. That costs two hashes for each file.

`no_order_has_more_than_a_mebibyte_of_names` failed before. A test in `worker/src/authorization.rs` shows that the hashes allow the same files. No test measures the worker's memory.

## The search for a lost commit

It read a table's metadata without a turn, and so did the search for a lost job's files. After a restart of the quorum, one worker could hold the metadata of many tables at once. That was found by reading.
Both now take turns like any other request, so they can wait behind a large table. `so_do_the_searches_for_a_lost_commit_and_for_its_files` failed before.

## What is still open

| Part | What was tried |
|---|---|
| The limit on expressions does not add up over stages. | Sixty stages with 1.5 MB of literals each took 22 MiB more than one. A limit on the sum would refuse statements that run today, and was not built. |
| A dropped upload keeps its part while its connection is stalled, for up to 30 s. | Four stalls raised the peak by 2 MiB. To reserve the memory for that long would let a few dead connections stop all uploads, and was not built. |

No run has passed the bound for either reason, so neither has a test. [The commit of many files](bug-w26-the-commit-of-many-files.md) does pass it, and has one.
