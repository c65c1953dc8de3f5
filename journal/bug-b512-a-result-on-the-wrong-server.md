# B512 to B519: results on the wrong server, and five needless failures

A model that had not written [vended credentials](vended-credentials.md) found these with the real binary, against an imitated catalog and store. Each has a test in `vending.rs` that failed before its fix.

## B512: the result went to another server

Two servers have a bucket of one name, as a copy for tests has. The variables, or the first catalog's properties, name one server, and the destination's catalog has the other as its `s3.endpoint`.
The join wrote to the first, committed through the catalog and exited with 0. No reader of that catalog could find the files. It needs no vended credentials, since the worker's own were accepted.

| Option | Verdict |
|---|---|
| A client for each catalog | It is what the user wants, but a request knows only its URL. |
| Refuse if the two addresses differ | One server often has several, as inside and outside a container. Those users work today. |
| Create the table, and look for its metadata file | Those users would get an empty table from a failed job. |
| **Write a temporary object, and look for it at the catalog's address** | Chosen. The join is refused only if that server lacks the object, the bucket or the keys. |

It costs three requests for each job, and only if the addresses differ. An address that does not answer costs up to 3 s, and proves nothing. Nor does `AccessDenied`.
The address is the one in the table's `config`, or else the catalog's. One that is told only with vended credentials is not known here.

## B519: the same, where no endpoint shows it

The catalog writes each metadata file to its own server. So a worker now looks for that file on its own, before the join and before it reports a commit.

| Option | Verdict |
|---|---|
| Ask for credentials when staging, to learn the endpoint | It misses a catalog that names none, and a server that does not answer. |
| Create the table first unless the server is proved | Most users of Amazon's S3 name no endpoint, and would get an empty table from a failed job. |
| Look only before the join | A staged table has no file yet, and a fresh copy of the bucket has them all. |
| Drop the table if the file is missing | Others may have seen or changed it, so 1 or 2 would still be false. |
| **Look before the join, and before each report of a commit** | Chosen. The first gives 2. The second gives 3, at the stall timeout. |

The second look also wants the commit's manifest list. Otherwise a repeat with the endpoint corrected would exit with 0, while the files were still on the other server.
A missing file counts only if the own credentials can write beside it, since the files otherwise go with the catalog's. It costs three `HEAD`s for each job.
The probe of B512 stays, because it alone refuses a staged table before anything is published.

## B518: so did a new table's, with another table's keys

A job copied a table to a second catalog, which gave the copy the same location on another server. The worker had looked for the copy's folders before it existed, and so took the input for the only owner.
It wrote the copy beside the input, with the input's keys, and exited with 0. We saw it when a table inside another's folder was written with the outer one's keys.

Now a write with a catalog's keys first asks for each table in use that has not been found yet, so the two are refused as twins are. To ask only at the job's start would not do, since any worker may write.
While a name in use has no table, each such write costs a request to its catalog, and waits if that is down. Writes with the worker's own credentials pay nothing.

## The others

| Bug | What happened | Fix |
|---|---|---|
| B513 | A join of plain files stalled and exited with 1, because another job's catalog was down. Its credentials could not list above its folder, which is ordinary, and each such denial waited for that catalog. | If the own credentials can list a folder, the looks above it use only those. It costs one listing while any catalog's table is in use. |
| B514 | A table was written, renamed and read within a minute, as dbt does. Once the old keys had ended, the read exited with 2, since the old name still owned the folder. | When an owner's keys fail, the folders of all tables in use are looked up again. A request that is denied for good pays one load of each. |
| B515 | Two tables shared a `write.data.path`. The result was written with the input's keys, which could only read. | Each owner's keys are tried, and those that served go first next time. |
| B516 | With `AWS_SKIP_SIGNATURE`, the machine's role was sought, and the catalog was asked for keys that nobody needed. | A client that signs nothing counts as having credentials. |
| B517 | With no own credentials, one 503 from the catalog made a request wait for the whole search for the machine's role. | The outage is reported at once, and the request is repeated. |

Our first fix of B513 used the own credentials unless the catalog's had served. That hid the catalog's reason when both failed, which an existing test showed.

## What is left

- S3 answers `AccessDenied` for a missing file if the credentials may not list. With those, only the probe can show the wrong server, and otherwise the join exits with 0.
- A repeat that reaches the right server only with vended credentials does not look for the manifest list, and exits with 0.
- A catalog that names a metadata file which it never writes is taken for one on another server. We know of none.
- While a catalog in use is down, a request that is truly denied is retried until the stall timeout, whatever its job.
- With no own credentials, a catalog's refusal is reported only when the search for the machine's role has ended.

## What held

Refreshes over four nights, `INSERT`, `DELETE` and `MERGE`, an attached table after restarts and after `recover`, keys revoked between the parts of an upload, locations with spaces and signs,
and three jobs that raced to create one table. No key was in an output, a log or a node's folder.
