# Stamps: how a refresh knows a file again

## The problem

A refresh keeps last night's rows for every file that is still the same. For a plain folder in an object store, "the same" meant the same ETag, which a listing gives for nothing.
A Delta log, an Iceberg manifest and a file list give only a name and a size, and the guarantees assumed that nobody writes such a name twice. People do: they restore a damaged object, or list plain files that a job overwrites.
That caused [B46](bug-b46-a-listed-file-written-anew.md), [K8](bug-k8-a-rewritten-data-file.md), [K6](bug-k6-a-kept-damaged-object.md) and [K7](bug-k7-a-damaged-file-is-kept.md).

## The design

A file's *stamp* is the ETag that its store gives when it is asked, and in a local or shared folder its time of change too. It is part of the file's location.
So it enters the file's identity, the key of a worker's kept copy and the digest of a lookup, with no further code. A file with no stamp proves nothing, and is never kept on a worker.

- **Inputs.** Once a table is listed, the leader has the workers stamp its data files, delete files and files of deletion vectors, 64 in a request (`leader/objects/stamping.rs`). One step serves Delta, Iceberg and lists.
- **Results.** The record has the stamp of each file from just before the commit checked its bytes. A file that is kept carries its first stamp from night to night.

## The choices

None of the others was built, so these are reasons and not measurements.

| Question | Chosen | Why not the other |
|---|---|---|
| Who pays? | A refresh, and an `attach` under a name, which a refresh may read later. | Stamping for every join would add a request for each file to jobs that keep nothing. |
| When are inputs stamped? | When they are attached, as plain folders are. | A step of the refresh itself would also serve a table that is never attached again. But it needs a logged copy of each input, and the same step in a dry run, which has 7 s. |
| One request for each input file, or a listing? | One request each, shared among the workers. | A table's folder may hold any amount of history, its files may lie anywhere, and credentials need not allow a listing. |
| Do reads check the stamp? | Its ETag. | Otherwise an object that is damaged after its stamp, read, and restored to its old ETag would leave wrong rows for good. |
| Do reads check the time of change? | No. It only decides what the next refresh keeps. This was [later reversed](bug-b212-a-rewritten-shared-file.md). | A `chown` or a new hard link would fail running joins, and every table that was attached before. |
| The inode too? | No. | It can differ between machines that mount one folder, which would make every night full. A rename or a rewrite moves the time of change. |
| Where is it stored? | In the ETag's text, after a newline, which no header can hold. | A new field would change the bytes of the edit that a running refresh has staged in its store, and the manifests. |
| Does a table's digest cover it? | No. | Digests are stored in receipts, so a job that is repeated after an upgrade would no longer know its inputs. |
| An input file that is absent or forbidden? | It gets no stamp, once [three workers have tried](bug-k8-a-rewritten-data-file.md#what-the-fix-broke). | Failing the attach would refuse a table of which the join needs only other partitions. |

An earlier attempt rejected ETags for their cost, and took every listed file for unproved, so that each night of a big `list:` input was a full join. It left K6 and K8 as they were.

## What it costs

A Delta table of 20 files was refreshed in moto's S3 with no cluster. These are the requests of an `unchanged` night, by 48ea14f5 and then by this change.

| Result | HEAD | LIST | PUT |
|---|---|---|---|
| Delta | 1, then 21 | 49, then 50 | 4, then 5 |
| Iceberg | 11, then 37 | 49, then 50 | 4, then 5 |

The PUT and six of Iceberg's HEADs belong to [B47](bug-b47-unchanged-behind-the-hint.md). An incremental night had three more listings than before, of which two come before its commit.
A table of 240,000 files costs 240,000 requests a night, at up to 64 at once on each worker. A result in a file system costs one `stat` for each file. None of this was timed.

## What it cannot show

- Bits that flip inside a store or a disk change neither an ETag nor a time. A full join reads them too.

## Two gaps that were closed later

**A table that is attached by name in a shared folder** has the stamps of that moment. After a rewrite that kept time and size, a refresh said `unchanged`, while a full join read the new rows.
A refresh and its dry run now have those files stamped again before they are planned (`leader/objects/restamping.rs`), and are refused if one differs. That costs one `stat` for each such file, and nothing for other tables.

- To use the new stamps would need a new logged version of the table, which is what `attach --replace` makes. A full join after a `touch` is refused with the same words.
- To check the time of change in every read would break tables that were attached before a `chown`, and a refresh with nothing to do reads nothing.
- To take every attached table for unproved would make each of its nights full.

`a_file_that_is_rewritten_under_an_attached_table_is_noticed` was the expected failure.

**HDFS** has an inode number and a checksum for each file, and either would do. But the client library exposes neither, in 0.14 or 0.16, and keeps its messages private. WebHDFS has both, on another port that need not be open.
The time of access moves with each read, and a hash of the footer misses a changed value. So time and size are all that is known, which had already been judged no proof for plain folders.
A refresh whose big table or result is in HDFS now joins in full, and says why. **That costs such users every incremental night,** until the library tells a file's inode number.
`a_stamp_in_hdfs_proves_nothing` tests the inputs. Neither case was run against a name node.
