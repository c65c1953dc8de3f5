# Defect 1: a table with a log was read as plain Parquet

## How it showed

Keys 1, 2 and 3 were written to an Iceberg table and 2 was deleted. A join of its folder gave 1, 1, 2, 3, 3 with exit code 0. One partition folder of
a Delta table did the same.

## What caused it

Only Delta was recognised, and only in the named folder or below it.

## The fix

One rule recognises the formats from a path, on disks and in object storage, and it is applied to the folders above an input too. Such an input is
refused. [Tables with a log](table-formats.md) has the details.

## The tests

`a_table_is_refused_from_above_at_its_root_and_from_inside`, `symbolic_links_do_not_hide_a_table` and
`a_log_on_one_worker_refuses_the_files_on_another`, in `cli/tests/binary/table_formats.rs`.

## What it cost

Each level above an input in S3 takes seven more listings.

## The attempt to break it

Tables from pyiceberg and `deltalake` were named by their root, a parent, a data folder, a glob, `..`, a `file://` URL and `.` from inside. Some of
those were repeated with `attach`, `load` and in S3. Layouts of Hudi, Paimon, Hive and Spark streaming were made by hand. Each was refused with exit
code 2, but for the Delta table's root, which gave 1 and 3. A log above a worker's `--input` went unseen, and a folder in S3 that the credentials may
not list gives only a warning.

## A log above `--input`

A worker now asks whether the formats' fixed names, such as `_delta_log`, exist in each folder above its `--input`. That costs nine calls for each level. It opens no file there,
since it promises to read nothing outside that folder. At first that left out an Iceberg table in a catalog, and a table of which only a part is mounted.

An independent review put `--input`, through a link, below files and folders called `metadata` and `schema`, and beside another folder's Delta table. It was read. With `_delta_log`, `.hoodie` or `_spark_metadata`
two levels above, it was refused.

The tests are `an_input_that_is_a_part_of_a_table_is_refused`, in `worker/src/input.rs`, and `a_log_above_the_input_refuses_its_files`.

## Iceberg in a catalog, and partial mounts

An Iceberg table in a catalog has no fixed name but `metadata`, which anyone may have. So a worker now lists a folder of that name above its `--input`, and judges the names in it as it does anywhere
else. It opens none of them, and passes none on. A `metadata` folder that cannot be listed is an error, as it is below `--input`.

For each mount point above or in an input, `/proc/self/mountinfo` gives its path on its own volume or file server. The folders above that path are checked wherever another mount shows them
(`rows/folders/mounts.rs`). This holds for `load` and for a join with no cluster too. Only bind mounts were tried. The lines for NFS are covered by a test of the parser alone.

A container shows no such folder. Then two signs together refuse a file: the mount lies in a hidden folder's `data`, and the file has Iceberg's marks. Those are an id on each column, and either
`iceberg.schema` in the footer or a UUID in the name. Neither sign is enough alone, since many volumes are called `data`, and a file that was rightly copied out of a table keeps its marks.

The tests are `a_log_above_the_input_refuses_its_files` and `a_mounted_part_of_a_table_is_refused_in_namespaces`, which uses tables from `deltalake` and pyiceberg.

It costs one read of the list of mounts for each search, and one more read of each footer under such a `data`. Files copied out of an Iceberg table are refused there, until the folder above is mounted too.

An independent review put eight kinds of `metadata` above `--input`, such as a file, a pipe, a dangling link and a folder of other files. It also tried seven bind mounts, of folders and of one file, some on top of others.
Each mounted part of a table was refused, and each plain one was read. It found three faults, which are fixed:

- **An `--input` that is a link inside a table was read,** as when `t/data` has been moved to another disk. Only the folders above its real path were checked. This was found by reading, and the test is
  `an_input_that_is_a_link_in_a_table_is_refused`.
- **A table that is itself called `metadata` or `schema` refused all its neighbours,** on disks and in object storage, since any sign of a table inside such a folder counted against the folder above. The test is
  `a_table_called_metadata_or_schema_refuses_only_its_own_files`.
- **An error gave a client the table's path under another mount.** That path now goes only to the worker's log. The test is `an_error_names_no_folder_of_another_mount`.

A `metadata` above `--input` that cannot be listed, such as a link to itself, still refuses the attach, since it may be a log. Outside `--input` a worker reads the list of mounts and the names in such a folder, and no
file's contents. The one changed test had expected the bug.

A further review read the rule for tables called `metadata` or `schema`, and found no table that it lets through. It then moved an Iceberg table's `data` to another disk, behind a link, and found two more ways to
read it as plain Parquet with exit code 0. Both are fixed:

- **A link to that link.** The table was then in neither the written path nor the real one. It showed in a join with no cluster, in `load`, inside `--input`, and as `--input` itself.
- **That link as `--shared`.** Only `--input` had been checked as it was written.

The folders above every link on the way are now checked, at the cost of a few more calls to the file system for each link. The tests are `symbolic_links_do_not_hide_a_table`,
`an_input_that_is_a_link_in_a_table_is_refused` and `a_root_that_is_a_link_in_a_table_is_refused`.

Another review made 160 random chains of up to four links, absolute and relative, to folders and to files, of which 97 passed through a Delta, Iceberg or Hudi table. It named each directly, through its folder or by a glob, in a local join,
`load`, `attach` and as a `file://` input. All 431 commands refused exactly those that passed through a table. The three tests fail without the fix, and the two that had existed only gained cases.

## Files that `deltalake` wrote

The files of Delta's writers were then compared with plain ones. `deltalake` 1.7 names itself in each footer, as `delta-rs version ...`, when it writes, appends, deletes, updates and compacts. So the rule for Iceberg now has a second pair of signs:
the mount lies in a folder such as `day=a` whose parent is hidden, and the footer has that mark. The step of `a_mounted_part_of_a_table_is_refused_in_namespaces` that had been expected to fail now demands the refusal.
It costs one more read of each footer under such a mount. Files that were copied out of such a table are refused there, until the folder above is mounted too.

An independent review mounted 13 folders and files with the rest of their volume hidden. Plain partitions of pyarrow, Polars, DuckDB, fastparquet and lazyjoin were read, and so were a folder named `t.parquet` and a whole Delta table under `env=prod`.
A partition that `deltalake` wrote was refused at either of its two levels, through a glob, by a file's name, and with only that file mounted. It found no fault. The changed test is stricter, and it and the new expected failure wait for no clock.

The other writers leave no mark. Polars 2.2 writes its own name, as it does in any file. Spark 4.1 with Delta 4.4 gave a file the same form of name, the same writer and the same two keys in its footer as it gave a plain one.
That file did store its partition column, but so do the plain files of other writers, and Delta does not demand it. A UUID for each file, in place of one for each job, is also what a series of small plain appends leaves.

## What cannot be known

Take a plain folder `t/day=a`, and mount only that in a container. Now convert `t` to Delta in place, as `CONVERT TO DELTA` does, and delete a row. That only adds files. Outside the mount they are the log, and inside it
one more ordinary Parquet file, which an append to the plain folder could have written byte for byte. The process sees the same names, bytes and mounts in both cases. So any rule that refuses the
table refuses every plain folder that a container is given. The same holds for files that were imported into Iceberg in place. The guarantees state this as an assumption.

## Marks alone now refuse a file

Nothing above the files of Iceberg's `write.data.path` leads to their table, and a join of them gave 1, 1, 2, 3, 3 for 1, 3. A Databricks folder with a dead write gave every row twice.
We had asked for two signs, so as never to refuse files that were rightly copied out of a table. That weighed the two mistakes wrongly: a needless refusal costs one flag, and the other mistake is a wrong answer that nobody sees.
So one sign now refuses, `--plain-parquet` overrules it, and the special case for mounts is deleted. The footer is read anyway when a file is described, so its marks cost no request.

These are the footers that decided the rules (`rows/folders/marks.rs`):

| Writer | Footer | Name | Verdict |
|---|---|---|---|
| Spark 4.1 with Iceberg 1.12 | `iceberg.schema`, field ids | `00001-40-UUID-0-00001` | refused |
| pyiceberg 0.12 | field ids | `00000-0-UUID` | refused |
| Spark with Delta 4.4 and column mapping | `delta.columnMapping.id` in Spark's schema | `part-00000-UUID-c000` | refused |
| the same with no mapping | as plain Spark's | as plain Spark's | read |
| plain Spark, from either table | no field ids | `part-00000-UUID-c000` | read |
| lazyjoin, from Iceberg's files | field ids | `part-00000` | read |

The last line is why field ids alone cannot refuse. An export used to copy loaded files byte for byte, marks included. To exempt its names would have let any renamed file through, so it writes marked files again.

Databricks' markers needed more than a refusal. An overwrite leaves the old files until a vacuum, and lists them as `removed`, so a folder whose writes had all committed was read wrongly too.
Commits are now applied, also under the flag, because the flag covers both sides of a join. We have no Databricks, and the folders in the tests are made by hand.
On a disk this costs one more listing of each folder. In a store a folder is listed again only if a name in it calls for that.

The tests are in `cli/tests/binary/table_marks.rs`.
