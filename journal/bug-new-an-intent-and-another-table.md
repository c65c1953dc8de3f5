# New: an intent could be applied to another table of the same name

## How it showed

It was found by reading. A job has logged its intent, and its first write does not reach the store. Meanwhile the table's log is deleted, and another table is made in that folder, which gets as many versions.
The job's next try then commits to the new table. In Delta, `--replace` removes rows that the job never checked. In an Iceberg folder, the new table gets a snapshot that was made for the old one.

## The cause

The table's identity and columns were checked before the intent. The write itself looked only at the number of the latest version. Only a catalog checked the table's UUID.

## The fix

Each try checks the identity again, and in Delta also the layout. If they differ, nothing is written, and the job ends as unknown, since the old table may have had its commit.
A single request that is under way for the whole time can still land, because a store's condition is only on the name.

## The test

`an_intent_is_not_applied_to_another_table_that_has_got_as_far` in `cli/tests/binary/table_logs.rs`. For it, the test server's gate for commits now also holds a write to an Iceberg folder.

## What it cost

No request, format or message was added.

## What is still open

The single request is [an assumption of the guarantees](../docs/reference/guarantees.md#assumptions). A test held a Delta commit at the store, made the table again, and let the commit go on. It landed.
No writer can prevent that. Both formats commit by creating one object of a fixed name, and a store can make that depend only on the absence of that object, which is absent in both tables.
Every check comes before the request is sent. A check afterwards cannot take back a version that others may have read or built on.

It can keep the join from exiting with 0, though, and a later review added it. Once the job has found its own entry, it reads the version before that one again. If that is of another table, the job ends as unknown, with exit code 3 and a reason that says so.
A Delta intent now carries the table's id for this, so an append too is held to the table of its intent. An intent of an earlier build has none, and is not checked.
The check cannot be made if a Delta checkpoint already covers the entry, or if the earlier Iceberg metadata file has been deleted. A later search for the job, as by a repeat of its `--job-id`, finds it committed in the new table.

`a_write_that_has_landed_in_another_table_is_not_reported_as_committed` exits with 0 without the check, for both formats, with `--append` and with `--replace`. The check costs each commit to a Delta table or an Iceberg folder one more read of the table's metadata,
which was not measured. The expected failure is deterministic, because the test server holds every try of the write until the table has been made again.

A further review read this check for a healthy commit that it could end as unknown, and found none. An intent that creates its table has no id to compare, as one of an earlier build has none. One that follows a rival's creation takes the rival's id.
The check reads the very version that the intent was made on, so a later `CREATE OR REPLACE` or `RESTORE` does not change it. A fault of the store during the read is tried again, and is never taken for a lost race.

## A conditional copy was tried, and loses commits

I guessed that a commit could be tied to its table: stage the entry inside the log, check the table's id, and then copy the entry to its name with `If-None-Match: *`. Deleting the folder would delete the source, so a late copy would fail.

| Way | What happened |
|---|---|
| One `CopyObject` | Against moto 5.2.7, with a rival's entry at that name, a conditional `PutObject` got 412. The conditional copy got **200, and replaced the rival's entry**. Ceph's support for that condition was still [an open pull request](https://github.com/ceph/ceph/pull/71588). Amazon's own store was not tried. |
| A multipart copy, as `object_store` offers | Not run. One request reads the source and a later one creates the object, so the later one can be as late as a `PutObject`. |
| A hard link, in a shared folder | [Built later](bug-k4-a-commit-in-a-table-made-again.md), for HDFS too. |

A store that ignores a condition says nothing. So the first way would trade a fault that needs a deleted table, and is reported, for a silent loss in any ordinary race between two writers.
No store documents that a copy reads its source and creates its target at one instant, so even where the condition holds it would only narrow the window. Commits stay a conditional put.

## The attempt to break it

An independent review read the check, and found no way past it but the single request named above. A Delta append may still go to a table that was made again with the same layout, as it may before the intent.
It stopped a cluster of the previous build in a `--replace`, once before the intent and once after it, and started the present build on those disks. Both jobs committed the right rows, so the earlier form of a job's record is still read.
No existing check was changed.
