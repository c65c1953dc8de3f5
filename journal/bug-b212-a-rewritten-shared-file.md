# B212: a shared file that was rewritten at its size and time was read as the attached one

A model that triaged the known issues attached a plain table in a shared folder, wrote one file again with other values, and put its time back, as `cp -p`, `rsync -t` and `tar` do. The next join had the new rows, with exit code 0.
During a join, two scans of that file could see different rows. The manual admitted it.

[Stamps](stamps.md) already held the time of change for Delta and Iceberg files, but reads did not check it, so that a `chown` would fail no table. That put convenience above a right answer, and is reversed here.
A plain folder's listing now keeps the time of change too, from the `stat` that it already makes. Every read compares it before and after (`check_version` in `storage/bucket.rs`).

| Other way | Why not |
|---|---|
| Checksum each file when it is attached, as for `--input` | It would survive a `chmod`. But an attach would read the whole table from the file server, and a join by URL would read it twice. |
| Checksum only the footer | A value can change and leave every statistic as it was. |
| Compare the inode | A rewrite in place keeps it, and it can differ between machines. |
| Give plain files ordinary stamps | A table's digest has a stamped file's URL in place of its ETag. Stored digests would stop matching, and a repeated attach would miss a changed file. Hence the second separator in `Object`. |

**Cost.** No request is added. A `chmod`, a `chown` or a new hard link now fails the joins that read the file, until the table is attached again. Nothing short of the old bytes can tell those from a rewrite.
A plain table that an earlier release attached has no time of change, and is checked as before until it is attached again. HDFS shows none. We first made that an assumption of the guarantees, but a model that tested the fix found that HDFS's protocol carries a file id, which only our client library hides. That is fixed [below](#hdfs-a-files-blocks).

`a_join_refuses_an_attached_file_that_was_rewritten_at_its_size_and_time` fails on c19fc0fc, which exits with 0.

## A backup by hard links (B272)

A model that tested the fix ran `cp -al` on a shared folder, as rsnapshot does each night. Every attached table then failed, and the message said that a file had changed, though no byte had.
So did a Delta table that c19fc0fc had attached and that was linked before the upgrade. `attach --replace` mends each.

To let a change pass when the count of links has moved was weighed. But a rewrite can share a night with a backup, and a rotation that adds one link and deletes another leaves the count as it was. So the failure stays, and its message now names these causes.

## HDFS: a file's blocks

The name node sends a file's id, and each block's id and generation stamp. The library `hdfs-native` keeps all of them private, in our release 0.14.8 and in its latest, 0.16.1.

| Option | Verdict |
|---|---|
| The file's id | A truncation and an append keep it. |
| The time of the file's folder | A new sibling changes it, and `distcp -pt` puts it back. |
| Checksum each file | No time of change says when to do it again, so every join would read every file whole once more. |
| A call of our own to the name node | It would need the library's Kerberos, failover and mount tables written again. |
| WebHDFS | It is often off, and needs a second kind of login. |
| A fork of the library with one getter | The cleanest, but it means carrying 1.1 MB of its source. |
| **Listen to the library's log while it opens a file** | Chosen. It logs each answer of the name node, within the caller's task. |

A file's version is now a hash of its blocks' ids and stamps, in the place where a shared folder has its time of change. It comes from the very answer by which the file is read, so no rewrite can slip between the check and the read.

To parse a log line is brittle, so it fails safe: a file with bytes and no blocks in that line is refused. The library's release is pinned, and the build fails if debug lines are compiled out. It should give way to a getter once the library has one.

**Cost.** An attach makes two more calls to the name node for each file, and each read one more. That was not timed. lazyjoin now owns the `log` crate's logger in a process that uses HDFS.
A table that an earlier release attached is checked as before until it is attached again. A refresh does not use the blocks yet, and still joins in full.

**Test.** `check_rewrites` in `testing/stores/stores.py` runs against Hadoop, with a plain and a Delta table. It rewrites a file both ways, and holds that new permissions and fewer replicas fail nothing. `./test` has no HDFS, so only `./test-stores hdfs` runs it.
