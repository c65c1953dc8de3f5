# What an answer of a store or a catalog means

**The problem.** A model compared our handling of errors with Iceberg's REST protocol and with botocore, on stand-ins for the services. We took two passing answers for final, and a final one for passing.

| Answer | What happened | Now |
|---|---|---|
| 400 `ThrottlingException` from S3 | The job exited with 2. | It is retried, as are botocore's other 13 codes for throttling, also from a catalog. |
| 401 for an expired token | The job exited with 2. | The client logs in again and repeats the request once. |
| 400 or 403 to every commit | It was sent again until the stall timeout, and the job exited with 3. | The job exits with 2. |

The codes and statuses are in one table, `storage/src/answers.rs`. A throttled 400 is retried as a step of the job. It does not slow the pace of requests as a 503 does, since the pacer reads no bodies.

## When a refused commit is a failure

A job that has logged its intent may not fail while any write of it could still land.

| Option | Verdict |
|---|---|
| Fail on any refusal | An earlier request that got no answer may yet be accepted, and exit code 2 would then be false. |
| Report it as a lost race | The job would try 20 more times, and then blame another writer. |
| Fail if the only request was refused | One worker's wrong credentials would fail a job that another could commit. A slow answer also causes a second request. |
| **Fail once enough workers are refused, and every request that was sent has been** | Chosen. The leader counts both. What earlier leaders sent counts as one request with no answer. |

The worker reports a refusal only for [a status from 400 to 422](bug-b260-to-b263-the-fixes-to-stores.md) to the commit itself, and only after it has loaded the table again and found the commit still due.

**The cost.** A catalog that denies commits for a few seconds now fails a job that used to outwait it. After one request with no clear answer, refusals still end as `unknown`.

## A table's codec

`delta.parquet.compression.codec` is a "should" of Delta's protocol, and Iceberg has `write.parquet.compression-codec`. Both are ignored, and files have zstd.
Our writer builds zstd frames itself, picks encodings by their size in zstd, and merges row groups without decoding them. Each of those would need a second path. Parquet
names the codec in every chunk, so only a reader that lacks zstd is affected.

## Unknown transforms

Iceberg's readers must ignore a transform that they do not know, and the crate refused the table with "untagged enum". For a scan we rename it to the crate's own `unknown`, and decode its values by their stored type. A commit would write that name back, so it is refused.

## Long histories, measured again

A release build of 2c926474 on a busy machine (load over 200 on 32 cores), three alternating runs each.

| Case | Short | Long | Ratio |
|---|--:|--:|--:|
| An append to a Delta log of 1 and of 43,201 versions, with 50 ms for a page of a listing | 1.7 s | 2.4 to 2.6 s | 1.45 to 1.52 |
| A join of a million rows with 50 and with 500 commits of 200 equality deletes, its rows checked against DuckDB's | 0.6 to 0.8 s | 2.7 to 2.9 s | 3.3 to 4.8 |

With 500 commits, DuckDB's anti join of the same files takes 0.33 s.
