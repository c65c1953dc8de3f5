# What catalogs and tables demand of a reader

## The problem

A REST catalog allowed one masked row, and lazyjoin read 1,000 unmasked ones. It took `metadata` from the reply, and never looked at the rest.
So the three specifications were read field by field, as of December 2026, for anything that binds a reader.

## The REST protocol

| Field | Now |
|---|---|
| `read-restrictions` | Refused, unless empty or always true. A member that we do not know is refused too. |
| `scan-planning-mode`, in the table's `config` or else the catalog's | Refused unless it is `client`. |
| `defaults`, `overrides`, `prefix`, `namespace-separator` | Obeyed, as before. |
| `storage-credentials`, remote signing, a table's `token` and `s3.*` | Not used. They grant access and restrict nothing, so without them a store refuses us in plain words. To refuse them ourselves would shut out users whose own keys work. |
| `endpoints`, `idempotency-key-lifetime`, `labels` | They ask nothing of a reader. |

Applying the filter and the masks was the other option. That is nine functions that must agree bit for bit with other engines, where a mistake is a leak, so it waits for a user who needs it.
Commits are not refused, since they return no rows and the catalog decides who may write.

## Iceberg's metadata

Format versions, encryption, file formats, unknown types and transforms, sequence numbers and the three kinds of deletes were already obeyed or refused. Three things were not:

- Partitions are equal by the bits of their floats. A delete in the partition 0.0 also deleted from -0.0.
- An entry of deletes in a manifest of data would have been read as rows. It is refused.
- A field that a file lacks has its identity partition's value, and only then its default. See below.

The `iceberg` crate refuses a default in version 2, which pyiceberg writes, and a version 1 snapshot that names its manifests. For a scan the JSON is restated in a form that the crate takes.
For a commit it is not, because the commit would write that form back, so such tables are still refused as targets.

### Fields that a file lacks

Partition values travelled to the scans as folder names. A struct's member has no such name, and a time, a UUID or bytes have no such spelling. Those were left for the scan to read from the file, and were null if it lacked them.

One option was dotted names and more spellings. But a folder's value overrides the file, which is wrong where pyiceberg has misfiled nulls, and a name can be taken by another column.
Instead such a value travels by field id in Parquet's plain encoding, and becomes that field's default for that one file. The code for defaults then serves both, also for filters and equality deletes.
It had to learn one thing, that a missing struct can exist. That also gave the defaults `{}` and `[]`, which had been refused.

The Spark plugin sends values by name, so it leaves a scan of such a member to Spark.

## Delta's protocol

The kernel refuses unknown reader features and catalog-managed tables, and applies column mapping, sidecars and the replay of the log. It leaves three things to its caller, and each is now refused by name:
a `format.provider` other than Parquet, an entry of `delta.typeChanges` that the protocol does not list, and a redirect, behind which the old log goes stale.

### The compacted log: 5 rows, and not 23

delta-kernel-rs's test table `compacted-log-files-table` has 5 rows in lazyjoin and `deltalake`, and 23 in Spark 4.1.4 with Delta 4.4.1. We had feared that we skipped log files that count.

The protocol says that a compacted file is the reconciled form of its commits, and that a reader may use it in their place. These are not reconciled. They are the commits' actions strung together, newest first,
so they add files that they also remove. Spark reads them, and takes the later line.

| Spark reads | Rows |
|---|---|
| the table as it is | 23 |
| a copy without the three compacted files | 5: the ids 0, 1, 2, 10 and 12 |
| a copy, with `deltaLog.minorCompaction.useForReads` off | 5 |

So 5 is right, and the table is malformed. The kernel ignores compacted files today. `a_compacted_log_file_changes_no_row` will tell if an upgrade changes that.
