# Refresh: state, safety and the order of work

**This is a design. None of it is built.** [The first part](refresh.md) has the words, the algebra and the costs. The algebra was checked in a model. What follows was only reasoned from the code.

## Stages, and one commit

A refresh is a parent job that runs *stages*. A stage is an ordinary join with its own `JobId`, `Plan`, `Ledger` and `Schedule`, so it has today's recovery and today's handling of slow links.
Its result is an unnamed table that the parent pins, on two machines or in the parent's job folder. It publishes nothing. A stage with one input has no right splits. SQL's stages can be the same thing.

| Stage | Left | Right | Key | Sink |
|---|---|---|---|---|
| tally | the small table, as (class, digest) | the index | class | `Tally`: each class's difference, unless zero |
| strike | the result's files: a row for each split, with its dead and dirty positions | | file | `Vectors`: one vector for each file that changed |
| join | as the user gave them; old big files keep only D | | the user's | rows, cut by groups |

Lone rows add the same three again: a tally that yields A, a strike, and a semi or anti join. A full refresh is the same path with an empty base, and its tally runs beside its join.
The tally has no local hot partitions and no cuts by splits, since a class must meet in one task. Scans sum each class first, so none is hot.

The new code is two additions to the scan and two sinks. They work on decoded columns and use a hash of their own, so they do not depend on packed rows or on what replaces them.

## What a result remembers

```rust
struct Record {                      // model/refresh.rs
    release: String,                 // another release joins in full, so no hash or meaning is frozen
    spec: JoinSpec, schemas: Sides<Checksum>, layout: Option<Checksum>, big: Side,
    classes: Classes,                // { seed: u64, bits: u8 }
    small: Checksum,                 // of the small table's FileIdentities; if equal, the tally is skipped
    index: Vec<FileRef>, index_sum: u64,
    groups: Vec<Group>, lone: Files,
}
struct Group { value: PartitionValues, inputs: Vec<FileIdentity>, files: Files, fresh_bytes: u64 }
struct Files { files: Vec<ResultFile>, live: RowChecksum }   // live rows, and the sum of their classes
struct ResultFile { file: FileRef, vector: Option<DeletionVector>, is_hidden: bool, has_rows_once: bool }
struct FileIdentity { content: u128, deletes: u64 }          // compared as a multiset
enum FileRef { Store(SegmentId), Object(Box<Object>) }
```

A surviving file stays in its group. A new one joins the group of its partition values, or starts one. `fresh_bytes` adds up the group's files, less their dead share, and waste is the rest.

| Result | The record | Hidden files | Struck rows |
|---|---|---|---|
| on the cluster | in `Version` and the manifest | stored files of the version, which readers are not given | `Deletes::Vector` in a hidden segment |
| Delta | `_lazyjoin/refresh/HASH.json`, whose hash is the version of a `txn` action with a fixed id | under `_lazyjoin/refresh/JOB/` | deletion vectors, with `tightBounds` false |
| Iceberg | the same file, whose hash is a table property | the same | version 2: a position delete file for each data file; version 3: Puffin vectors |
| a plain folder | a mark, so that the next refresh may replace it | none | none: it is always joined in full |

A record counts only if the table's live files and vectors are exactly those that it lists. That one comparison catches another writer, an `OPTIMIZE` and a restore, with no history.
A full vacuum by delta-rs 1.7 spared `_lazyjoin/`; Spark's and Iceberg's were not tried. A join with no cluster is a cluster of one, so Delta and Iceberg need nothing more there.

**Vectors cost some readers.** delta-rs 1.7 read a table with one rightly through `QueryBuilder` and `scan`, but `to_pyarrow_table()` refused it, and asked for `engine="datafusion"`.
So a refresh turns vectors on in a table that it creates, and says so. In an existing table without them, or in Iceberg version 1, it drops each group that has a dirty row, which usually means a full join.

### A file's identity

`content` covers the partition values, the size, and the proof below. `deletes` is a hash of the bitmap, or of the names of the vector and the delete files, and never a count.

| File | Proof |
|---|---|
| attached or loaded | the checksum of all its bytes, which scans already verify. Its name does not matter. |
| in S3, Azure or Google's store | its URL and ETag, on which reads are already conditional |
| of a Delta or Iceberg table | the table's own id, the file's path and any ETag, since those formats never write a path twice |
| in a plain folder of HDFS or `--shared` | none today, since that ETag is a time and a size. It is joined in full until an attach hashes such files. |

## Deletion

Today a stored file is named by its job, and about 65 lines in 24 files rely on that: tombstones, sweeps, repairs, authorization and recovery. Sharing ids between versions would change them all, and one missed `DeleteJob` loses data.

**So versions share no name. A refresh *adopts* a file by a hard link into its own job's folder, under a new `SegmentId`.** The file system counts the references. Invariant 7 stands as it is, with this added:

> A file is adopted only from a version that the adopting job pins. An adopted copy counts once its holder has confirmed it under the new name. No job deletes a name of another job.

- The base and the stages' tables are pinned as a join's inputs are, through `is_read`. The commit unpins them, and their ordinary tombstones follow.
- A holder links, syncs the folder, and carries over the copy's `verified` mark, so nothing is read again. `FileStamp` is an inode and a modification time, which a link leaves alone.
- If a holder is down, slow, or cannot link, the copy is made from the other one, as for any segment. A file with no holder left makes the refresh drop its group, or join in full if it has lone rows, since step 5 would read that file.
- Each manifest is whole, so `recover` follows no chain, and a drop or a rival's replace during a refresh means what it does for `--replace`.
- It costs a link for each copy each night, and log entries in proportion to the files. Those must be batched: the full size has about 100,000.
- One thing is weaker. A holder that was away during the commit has only the old name, and deletes what would have been a third copy.

In a store, lazyjoin still deletes data files only from the job's own folder, and leaves removed ones to the format's vacuum. Vectors and delete files must be in the job's lists, in `files_digest` and in `Named`, or the clean-up deletes them.
After a confirmed commit, it deletes the hidden files that the base's record names and its own does not. Losing one by mistake costs a full join, and no rows.

An incremental commit to Delta or Iceberg conflicts with **every** change of files or vectors since its base. Today's exemptions, for compactions and for two replaces, would revive or double rows. The loser fails with nothing published, and can be run again.

## What is checked before the commit

Each stage's ledger checks what it does today. Rows outside D count as dropped, as if by a predicate. The parent's `Assembly`, in the ledger crate, then checks:

1. Every file of the big table is in exactly one group. The join read it whole if it is new or its group was dropped, and through D otherwise.
2. Every file of the base is kept, or is wholly dead, or was in a dropped group. Every segment of the join is in the new version.
3. The strike and the join used the same D: each scan reports the checksum of the set that it loaded.
4. The tally took in `index_sum` from the index. The new sum is that of the small table's scans.
5. For each group, the rows that the strike kept and struck add up to `live`. The join's sink computes its part of `live` from the input's keys, and the strike from the stored ones. So a key that does not survive being written is caught before it leaves a stale row.
6. On the cluster, two holders of each adopted file have confirmed it in their present incarnations, as far apart as the rule demands.

A failure of 3, 4 or 5 starts a full refresh in the same job, and is reported.

The model check (`testing/simulator/src/check/`) must give disks inodes and names, and add these moves: link, sync, crash before the sync, old disk, trim, drop, replace, a second refresh, cancel, a new epoch, and any late deletion. It must show that:

- a version that is named or pinned loses no name to an order;
- a committed version has each file synced under its own names on two machines;
- its rows come from one base and one run of each stage;
- once all is dropped, no name is left.

Plant four bugs that it must catch: a base that is not pinned, a holder credited from the base without a confirmation, a confirmation before the sync, and a stage's table that is unpinned when the stage ends.

## When it joins in full

`refresh_reason` names the first that holds. If the big table's files are the same and no class is dirty, the answer is `unchanged`, and nothing is committed, but the job's id must still be remembered.

- There is no table, or no record. A table that no refresh made also needs `--replace`.
- The record or a hidden file is missing or damaged, or the table's files are not the record's.
- The release, a schema, the layout or the query differs, apart from the small side's filter. So a filter on the big table with tonight's date in it is always full. Volatile functions are already refused.
- The small table has become the larger one, or has grown 16 times, so that its classes are too short.
- A file's identity cannot be proved, or the result is a plain folder.
- New files and dropped groups are over half of the big table. A deletion that touches every group has this effect.
- After the tally: D needs over a quarter of the smallest worker's memory. After the strike: all the rows to join are over half.

`--dry-run` runs no stage. It gives the verdict of all but the last line, and says that the dirty keys may still overturn it.

## The order of work

**Step 0, first and by one person:** the types above and below, with their golden lines. After it the three parts share no file.

```rust
// model. Each new field has #[serde(default)].
JobRequest.refresh: bool
Plan.sink: Sink                        // Rows | Tally | Vectors; Rows also sums classes if Plan.classes is set
Plan.classes: Option<Classes>
Plan.reads: Sides<Read>                // Rows | Digests | Index | Keys | Positions
Plan.dirty: Option<JobId>              // the pinned table whose `class` column is the set
Split.only_dirty: bool                 // also in protocol's Scan
SplitTotals.{set: u64, kept: RowChecksum, struck: RowChecksum, digest_sum: u64}
Segment.{classes: RowChecksum, digest_sum: u64}
Table.hidden: Vec<TableFile>           // stored, repaired and scrubbed like `files`
Version.record: Option<Record>         // and Manifest.record
struct Change { record: Record, base: Option<u64>, removed: Vec<FileRef>, struck: Vec<(FileRef, DeletionVector)> }

// protocol
Question::Adopt(Vec<(SegmentId, SegmentId, FileStats)>)     // from, to; answered by MissingCopies
Question::Vectors(SegmentId)           // a strike segment's list of (file, DeletionVector)
StorageResponse::Prepared              // gains Result<Record, Reason>, and the result's files as a Table
Publication.change: Option<Change>     // by reference to an object, since the log must not grow with files

// A new pure crate, `refresh`, with no I/O. The leader only starts the stages that it names.
fn compare(base: Result<&Record, Reason>, spec: &JoinSpec, tables: Sides<&Table>) -> Verdict  // Unchanged | Full(Reason) | Incremental
fn next(verdict: &Verdict, done: &[StageResult]) -> Next                                      // Run(Vec<Stage>) | Full(Reason) | Commit(Change)
```

| | Control: `refresh`, `ledger`, `catalog`, `leader`, `simulator`, the flags | Rows: `rows`, `worker`, `client`'s readers | Formats: `storage`, `testbed` |
|---|---|---|---|
| 1 | `--refresh`, Python and `--dry-run`: `compare`, the record, `full` and `unchanged` | `Adopt` in the store; hidden files in the scrub | Random histories against DuckDB, and the month's scenario |
| 2 | Stages, pins, `Assembly` and adoption, **with the model check**. New and expired groups are now incremental if the small table is the same. | Vectors in the store: scans fetch them from a peer, reads apply them, and `export` rewrites such files | The record in Delta and Iceberg: writing, finding, comparing; removing chosen files; the strict conflict |
| 3 | Tally and strike as stages, checks 3 to 5, the limit of 1.23 | The class hash, the set, `only_dirty`, `Digests` and `Tally` | Delta's vectors, read by Spark, delta-rs and DuckDB, also after a vacuum |
| 4 | Lone rows. Until then those joins are full. | `Positions` and `Vectors`; hidden key columns | Iceberg's position deletes and vectors, read by Spark and PyIceberg |
| 5 | Tally tasks prefer the index's holders. Scans of new files go first. | Decode only hits | The audit: faults, readers, drops and rivals |

Each cell lands alone, and what is not yet there is a reason for a full join. Control 2 needs Rows 1, and Control 3 needs Rows 2 to 4. Control is the longest part, so stages deserve their own engineer if there are four.

**The join must already cut its result by groups**, with each segment in one group and lone rows apart. That is not part of this plan, and Control 2 needs it. A night's join has one large group and 60 of about 9,000 rows.
So a small group must yield one file, and the small table must not be read again for each.

Then, in this order:

1. Keep copies of the big table's objects on workers between jobs, and scan them there. Temporary replicas are most of it. This is what S3's bars need.
2. Take rows from the result, to compare. It is the same join, with a group's result files and their old vectors in place of its inputs. Unmatched rows go to hidden files, unless they are over a tenth.
   A file has `has_rows_once` if its segment saw every small split and has as many pairs as matched big rows.
3. Cancel compactions of the big table by sums of row hashes.
