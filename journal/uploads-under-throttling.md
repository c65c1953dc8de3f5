# Uploads under throttling, and a store that behaves like S3

## The problem

Every test and scenario had used a store that answers at once. S3 documents 3,500 writes a second for a prefix, which is 8.75 for each of 400 workers.
At that rate one object of 805 MB, the size of a real segment, took minutes or never arrived. It had 154 parts of 5 MiB, each with six quick retries
of its own, and one part that ran out of them restarted the object. The parts' retries knew nothing of each other, so three requests in five were refused.

## The proxy

[`StoreProxy`](../docs/development/testbed.md#a-realistic-store) is hyper's server before hyper's client. It refuses a request only after its whole body, because
nothing promises that S3 answers sooner, and the waste of bytes is what has to be bounded. It is a process in scenarios, since a thread cannot enter a user namespace.

With its default limits, one connection carried 67 to 73 MB/s. 64 connections carried 13 to 21 Gbit/s either way while the 32 cores had a load of 90, and 9 to 15 at a load of 220.
The proxy took 0.74 s of CPU for each GB, which is under one core for 10 Gbit/s. Its counts of bytes were exact.

## What was chosen

| Change | Why so |
|---|---|
| Parts are a sixth of the uploads' memory: 34 MiB by default, and 5 MiB up to a `--memory` of 1.7 GiB | Stores limit requests, not bytes. Six connections of 75 MB/s carry about what twelve with small parts did. |
| A throttled request is sent again below `object_store`, for five minutes | The library's retry policy covers only parts. `complete` gives up its list of parts on the first call, so it cannot be repeated from above. |
| One gap between the requests of all of a worker's uploads to a bucket | The limit is a rate. A window of parts in flight cannot go below one, which on a fast link is still two requests a second or more. |
| A part that fails in another way gets three attempts, each signed anew | It uses the library's `RetryPolicy`. Restarting the object is left for a lost upload id, HDFS and shared folders. |
| A read or an upload is hedged after 3 s of silence, from a budget of 3% | The kernel's count of acknowledged bytes already told silence from a slow link. A late copy is harmless: a changed ETag makes the commit read the file back. Commits and flags are never hedged. |
| The retry budget is 90 s | At 30 s it was shorter than the timeout of 60 s, so no request that timed out was ever retried. |
| 16 shards, `X/lazyjoin-JOB/`, if the table asks | Random folders inside the job's would need no change to clean-ups, but each job's prefixes would be new to the store. Delta's own two random characters would leave a clean-up thousands of prefixes to list. |

A refusal widens the gap by half, or doubles it if refusals come close together. The nth accepted upload in a row narrows it by 0.02n%. On a simulated clock,
1,000 parts of half a second:

| Limit, requests a second | 0.6 | 1 | 2.5 | 5 | 8.75 |
|---|--:|--:|--:|--:|--:|
| Sent over the result, with 6 in flight | 1.03 | 1.02 | 1.02 | 1.02 | 1.02 |
| With 24 in flight | 1.05 | 1.04 | 1.04 | 1.04 | 1.05 |
| Share of the limit that was used, at least | 0.87 | 0.75 | 0.92 | 0.92 | 0.90 |

Two first guesses were wrong:

- Each further refusal of those in flight widened the gap by a quarter, and it narrowed by 0.08n%. That was fine with 6 in flight. With 24, a model sent 1.16 times
  the result and used 18% of the limit, since one overshoot was punished many times. They now share one widening. The slower narrowing has a price: after a long outage by 503s,
  full speed takes three minutes to return.
- Reads first narrowed as slowly as uploads. One burst then slowed a merge from about 13 s to 36 or 42 s. A refused read wastes no bytes, so they narrow 50 times as fast.

Finding the pace costs several parts whatever the result's size, so a small result can pass 1.1. The join below, at Google's 2.5 writes a second
and with 1% of the requests hung, sent 1.12, 1.12, 1.11 times its bytes. The second run, with six hung requests, was still committing when it was ended after 200 s. So can a limit below one request in 2 s
for a worker, where the gap stops growing.

## Figures

Debug builds, on a machine with a load of 50 to 220, so the times are rough. One worker with `--memory 8GiB` joins 805 MB at 8.75 writes a second, and merges it into one object. Runs were ended after 200 s.

| | d6c88c6 | Now |
|---|---|---|
| A mock that limits only the merge, behind a link of 117 MB/s: seconds | never, 180, 95 | 29, 46, 23, of which the upload 7 |
| Sent over the result | 15.8, 16.8, 9.1 | 1.00 each time: the parts are few enough to meet no refusal |
| The proxy, which limits the segments too: seconds | never, in all three | 34, 35, 38 |
| Sent over the 1,611 MB of segments and result | 11.5, 14.7, 12.8 | 1.04, 1.02, 1.02 |
| `realistic-s3-calm` at the size `tiny`, seeds 1 to 3: seconds | 25, 36, 94 | 36, 32, 32 |
| `realistic-s3-late` | 23, 97, 14 | 25, 29, 46 |

Both scenarios miss their bars by far at that size, whose 480 objects and indexes are tiny: the calm limit is 3 s. The pace has a cost there. The join before the merge
ended at 13 to 23 s, and at 10 to 12 s without it, since small requests are spaced as if a refusal wasted a part. The long runs of d6c88c6 fit a hung request's 60 s.
A hung commit or completion still takes that long, unless the leader asks another worker.

## The 64 TB job

400 workers at 117 MB/s upload 59 segments of 790 MB a second. Each takes 23 parts, a beginning, a completion and an index. Reads are of 8 MiB.

| Requests a second, with every link full | Before | Now | Half of S3's, for a prefix | Half of Google's first rate, for a bucket |
|---|--:|--:|--:|--:|
| Writes | 9,100 | 1,540 | 1,750 | 500 |
| Writes to the busiest prefix, with shards | | 93 | 1,750 | |
| Reads | 5,580 | 5,580 | 2,750 | 2,500 |

Writes meet the target on S3. Reads meet it only if the input lies evenly under three prefixes or more. Google's store is missed both ways: it would take
parts of 200 MiB, and reads of 18 MiB. There the job runs at the store's limit until that is raised. So ranged reads keep a pace too, apart from uploads: in `realistic-s3-calm`, 98 of a merge's 543 reads were refused without one.

## Not done: streaming parts from the draft

Parts of 200 MiB, and large parts on small workers, need bodies that are not in memory. A fast link gets its connections by [borrowing](round-trips-to-a-store.md#fast-links) instead. `object_store` 0.14
takes only `Bytes`, and hashes them to sign the request. These ways round it were weighed, and none was built:

- Mapping the draft. Its pages would be faulted in on the runtime's threads, and a failing disk would kill the worker with SIGBUS.
- Signing a placeholder, and swapping the body in the HTTP layer. The payload would go unsigned, and a missed swap would upload the placeholder.
- Sending parts with a client of our own, signed by the library's public authorizers after a pass that hashes the part. This is the sound one. It needs the
  endpoint, proxy, certificate and encryption settings of three stores, which the library keeps private.

## A review

A model that wrote none of this read it, and joined 66 MB through the proxy and through a relay that refuses or stalls chosen requests. DuckDB and deltalake
checked each result. It found no wrong result, no repeated conditional write and no clean-up that deletes too much. These faults are fixed:

| Fault | Evidence | Fix |
|---|---|---|
| A request waited for its turn while holding the line's lock. A caller that stopped polling it, as a listing does while its consumer is busy, held up every ranged read of the bucket. | On a simulated clock, the next read never began. | A task waits for the turn. |
| The gap shrank only with accepted requests, so a burst of refusals slowed the next job, however much later it came. | 60 parts took 102 s, and not 5. | It is forgotten after a minute with no request. |
| hyper sends all of a chunk that it has begun, even for a dropped request. So the loser of a hedge, or a cancelled job's object, could land late. | A stalled request delivered all of its 29.8 MB, seconds after it was dropped. | Bodies are chunks of 1 MiB. What the kernel has taken can still land. |
| Every commit listed the 16 shards twice, and listings are not hedged. | 45 listings before an ordinary commit, against 13 in d6c88c6. With 3% of requests hung, three joins of four were still committing after 170 s, and the fourth merging. | A commit lists the shards only if its files are in them. |
| Amazon documents that an SSE-C upload with checksums needs the key to be completed, and `object_store` does not send it then. | By reading only. | SSE-C gets no checksum by default. |

Later, one join through the proxy to SeaweedFS 4.48, on an overloaded machine, failed because a file was damaged before the commit. A task is ordered once, and its
bytes are checked as they are sent, so one name never gets two contents from us. But we then cut a second PUT of a 900,000-byte object short, by hand. Cut after 100 or 400,000 bytes, it
was refused. Cut after its headers, it **replaced the object with an empty one**. The loser of a hedge can be cut there. That is the likely cause, though the damaged object was not kept.
`Content-MD5`, a SHA-256 checksum and `If-None-Match` each prevented it. Uploads of one request now carry the last, since it costs no hashing and every server must honour it already.
Only the write that repairs an empty or missing object has no condition. A part of a larger upload that was cut the same way did no harm.

These are not fixed:

- A store that refuses every ranged read with 503 fails the job on time, but the error says that the store has not answered. d6c88c6 named `SlowDown`.
- A dropped request whose connection is stalled keeps its part outside the uploads' memory, until that connection ends. reqwest sets `TCP_USER_TIMEOUT` to 30 s.
  Four stalls at `--memory 64MiB` left the peak at 64 MiB against 62, and a run with many was not made.

Of the tests that were changed beside this work, one had become weaker: the lone coordinator that ran on could answer from its old state for 600 s. It must now stop doing so once a worker has told it of the newer state.
