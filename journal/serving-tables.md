# Serving tables as Delta over S3

**The problem.** Spark, Trino and DuckDB could not open a table of the cluster. `export` took 19.5 s for 1.1 GB through one machine, which makes ten days for the nightly result of 48 TB.
A model that tried to move a pipeline to lazyjoin ranked this second among the gaps.

## The protocol

| Option | Verdict |
|---|---|
| Arrow Flight | Workers would decode every row, few tools speak it without a plugin, and nothing is skipped unless we push filters down ourselves. |
| A connector for each engine | The fastest for Spark, and still wanted. It does nothing for any other tool. |
| S3 with plain Parquet | A refreshed table's files hold removed rows, so every reader would be silently wrong. |
| **S3 with a generated Delta log** | Every tool has both. The deletion vectors are in Delta's format already, and workers only pass on bytes. |

The server library is `s3s` 0.14, the last release that builds with Rust 1.95. It checks signatures, and parses and writes all of S3's messages.

## The log

The first idea was one commit, `0.json`, that always describes the present version. Delta's kernel reads a commit once for the schema and again for the files, so a commit in between would mix two versions.
Hence every object's name carries its version, and the log is a checkpoint at a number that comes from the catalog's sequence, with an empty commit beside it.

- An empty checkpoint followed by a commit with all files would have needed no Parquet. But it makes an empty table appear one version earlier.
- Numbers are even, so a reader that holds one version never finds the next to be a commit on top of it.
- A checkpoint is read by ranges, perhaps through several workers. So its bytes depend on nothing but the manifest and the footers: it has no times, and a footer that cannot be fetched is an error and not a missing statistic.
- The manifest has no statistics, and adding them would have grown the catalog by about 2 KiB a file. They are read from the footers at the first request, and only from files that lazyjoin wrote.
  A holder whose cache of chunk checksums is cold reads a whole file to answer, so the first opening of a large table after a restart is slow.

## Plain readers

A folder that lists nothing could pass for a table with no rows, and a listing that fails would stop Hadoop, which lists a table's root before it looks for the log.
So a folder whose files are not exact lists one object, whose name says what to do and whose reading fails. `_delta_log/` is listed only under its own prefix, since `**/*.parquet` would otherwise take the checkpoint for data.
A continuation token is a file's name, and so keeps its version.

**A wrong guess.** A 404 is dangerous, because Spark can be told to skip missing files. We first gave 422, which no client maps to anything. Hadoop retries every status that it does not know, and took over two minutes to report a table that cannot be served. It is now 400.

**Types.** We tried 19 Arrow types with the four tools. None gave a wrong value. Polars refuses four whose files differ from the Delta type, and a column of untyped nulls has no Delta type.

**Nanoseconds** stay refused. We declared a file's `…123456789` in three ways, and [Spark's direct read](spark-direct-read.md) serves such tables instead.

| Declared as | DuckDB 1.5.5 | Polars 2.2 | `deltalake` 1.7 |
|---|---|---|---|
| `timestamp` | cut to `…123456`, with no error | the same | the same |
| `long` | an error | an error | the exact integer |
| `timestamp_nanos`, a feature that Delta has only proposed | an error | an error | exact |

The last would gain one reader, and lose the error that tells the others what to do.

**Trino** 434 read a full and a refreshed table of 320,000 rows exactly, over four commits with one registration, and with a holder killed. It is 750 MB, so no test installs it.

## Leases

A commit used to end the readers of the version before it.

| Option | Verdict |
|---|---|
| Keep every replaced version for a while | It costs disk for users who never serve S3. |
| The leader delays its orders to delete | A new leader would forget, and the version would be gone from the catalog, so lost copies could not be found or repaired. |
| Log each renewal | A write for every reader every few seconds. |
| **Log that a version is leased, and keep the time in the leader's memory** | One entry when a version is first read, and one when it goes. A new leader starts the wait again, which errs on the reader's side. |

Gateways have a node's key, so holders' rules for readers did not change. A drop ends all leases of its table, because people drop a table to free its room or to withdraw its rows.

## Credentials and trust

A signature needs a secret that the server knows, and readers need a certificate that names the host. The cluster's keys name roles, and workers must not have `ca.key`.

| Where the secret lives | Verdict |
|---|---|
| Derived from `node.key` | Nodes may have keys of their own, and replacing one would end all credentials. |
| In the catalog | It needs no file, but a recovery would lose it, and the catalog would hold its first secret. |
| **`s3-ca.key`, in the key folder** | Each secret is an HMAC of its access key, which holds the id and the expiry. So nothing is stored, and revocation is that of any other key. The same key signs each gateway's certificate. |

The price is that a gateway's machine can pose as any host to a program that trusts `s3-ca.crt`. Name constraints cannot help, since hosts are not known when it is made. [U17](bug-u17-workers-held-the-s3-authority.md) later took the key off the workers.

## Sharing a worker

A gateway takes a fixed part of `--memory`, and a piece counts against it until its last byte is in the socket. A rate limit for readers during joins would need a number that nobody knows.
Instead only two pieces are on their way at once while the cluster has a join, so readers get the share of two flows on any link, and all of an idle one as far as two flows can fill it.

A holder that takes over a second for a piece is avoided for 20 s. Racing both holders would double the traffic exactly when all links are slow.
The first version timed a piece as a whole, so the holder that stepped in for a paused one was blamed for the wait. Both were then avoided alike, and a file of 60 MB took 25 s. Each attempt is now timed alone, and a failure outranks slowness, so that takes 5.4 s once and 0.3 s after.

A trial under load then failed with DuckDB getting 503 for a `HEAD`. The status has no reason, and two things could give it. Idle connections counted against the limit for 20 s, so they now make way for new ones.
And a version that had been idle for a minute was refused if the leader took over a second to renew its lease, so that request now waits as long as any other.

## Numbers

With a development build on a very busy machine, one connection read a 60 MB file in 0.3 s. `deltalake` opened a table of 6,000 stored files in 3.3 s the first time, and in 0.04 s after that.
A join's time beside readers, and larger tables, were not measured.

`testbed reads` had four or five workers and as many DuckDBs at 100 Mbit/s, with results of 170 to 400 MB, also in a development build on a busy machine:

| Read | Over | Runs | Bar |
|---|---|--:|--:|
| the whole result | its bytes at the links' summed rate | 1.91 to 2.33 | 2.4 |
| one day of 24 | the same from SeaweedFS, whose link has no limit | 1.29 to 1.83 | 1.5 |
| one key | the same | 4.1 to 6.3 | 1.5 |

**One key misses its bar because of the files, and not the gateway.** The result had 397 segments of 430 KB, which a Delta write merges into one file of 161 MB.
DuckDB made 800 requests in place of 141, and spent 2.4 s of CPU in place of 0.15, with a new TLS connection for each file. A `GET` took 9 ms from the gateway and 17 ms from SeaweedFS.
Merging a cluster's small segments would mend that, and was not built. One day is bound by links: a gateway fetches the bytes that it lacks, so most cross a worker's link twice.

## A filter for `cat`

The stream's decoder is Arrow's, and predicates are evaluated on the scan's own columns. Converting Arrow's arrays for the evaluator would have been a second definition of every type, from `CHAR` to the legacy calendar.
So the scan's reader finds the positions of the matching rows, and the decoder treats the others as deleted and leaves out the row groups that have no match. A filter's columns are decoded twice if they are also wanted.

On 7.6 MB in four partitions, one day fetched 2.0 MB, and a filter that is always true 7.9 MB. A filter on a column of 11 KB at first fetched everything: the scan reads a page's header up to the next 8 KiB,
which lay outside the ranges that had been announced, and so fetched whole chunks. Bloom filters are not used, so a filter on a result's key reads that column of every file.
