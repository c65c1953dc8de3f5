# B605: one large manifest made `recover` fail, and no table was served

**Found by** an independent review by a model. A table had a manifest of over 64 MiB. After a loss of the coordinators, `recover` exited with 3 and "Broken pipe" as often as it was run.
The catalog stayed lost, so no other table could be read, and the large one could not be dropped. By arithmetic, a refreshed result of 64 TB gets there on its first incremental night.

**Cause.** There were two. A manifest went to the leader as plain JSON, in a request with a client's limit of 64 MiB, although a table may take 250 MiB of the log and about three times that as JSON.
And the first step that failed ended the command before the step that lets the cluster work.

**Fix.** What the log has admitted now fits the way back. The manifest is sent compressed, which makes it smaller than its commit, and a node's request may be as large as an entry of the log.
The limit on its text follows from the same constant. If the leader refuses a table, the report lists it, the others are recovered, and the exit code is 1.

| Option | Verdict |
|---|---|
| Send it in pieces, as keepers get it | Not built. The leader must hold the whole table anyway, so pieces save no memory. It would need drafts, a bound on them, and a way to resume under another leader. |
| Only raise the limit | JSON of the largest table is about 800 MB, which is over every frame and budget. |
| Compress, and give nodes the log's limit | Chosen. The request stays one idempotent step. |

**Cost.** An operator's key can make a coordinator read 256 MiB in one request, within the same budget as before. Nothing stored changes.

One commit may still take only 250 MiB. [A projection](ninety-nights.md) keeps a refreshed result of 64 TB below that.

**Tests.** `end-to-end/tests/binary/large_manifests.rs`. Its long test recovers a manifest of 1,048,576 attached files and drops that table, in 62 s with its set-up, in a development build on one busy machine. At a load of 200 on 32 cores it once outlasted the test's patience.
The manifest is written by the test. A real attach of so many files had not ended after 13 minutes there.
