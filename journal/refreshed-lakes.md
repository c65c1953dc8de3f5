# A refreshed Delta or Iceberg table

## The problem

A [refresh](refresh.md) has several stages and one commit, and must remember what it joined. In a store there may be no cluster left by the next night, other programs write and vacuum the table,
and the code that keeps a clean-up from deleting committed files knows only one job with one folder. None of those guards was to be written twice.

## The choices

| Question | Chosen | Why not the other |
|---|---|---|
| Where do stages write? | In folders inside the parent's. Its inspection makes one list of all that it publishes. | With a folder beside the parent's, each stage would need its own claim, notice and clean-up, all decided by the parent's outcome. |
| What is a commit told? | The new record. The adapter removes whatever that does not name. | Lists of removed and struck files say the same twice, and could disagree. A full refresh keeps no file, so it is an ordinary overwrite, with an overwrite's conflicts. |
| When does a record count? | If the table's live files and deletes are exactly its own. | A version number fails after every harmless commit, such as a vacuum's, a new property or rewritten manifests. |
| How is it found? | The job's id is the version of a Delta `txn` action, or an Iceberg property. Its checksum is in its name. | A Delta property is a change of `metaData`, which fails all concurrent writers. |
| Who encodes deletes? | Tasks before the commit copy them out of the strike's segments, 1 MiB each. | The strike would have to know three formats. One worker doing it all would need 2 s for the month's 13 MB at 100 Mbit/s, by arithmetic. |
| How many delete files? | Delta: one for each task. Iceberg: one for each data file. | Shared position deletes are read whole for each of their data files, and a shared file outlives most of its contents. The price is a PUT for each struck file. |
| Are a night's files merged? | Only up to a quarter of a worker's share. | A join may spend 10 s on merging, which is more than a whole night may take. |
| Does an existing Delta table get vectors? | No. It is joined in full until its owner sets the property. | The upgrade would stop readers such as `to_pyarrow_table()`. |

## What was wrong at first

- The base that came from a store did not list its delete files among its hidden ones, as a cluster's does. So every group with a vector looked lost, and **every second night was a full join, with the right rows**.
  Only the assertion that a mild night is incremental found it.
- A record that could not be read left its index behind for good, since only the record named it.
- A retry that found its commit in the table had no `refresh` in its summary.
- SeaweedFS's table buckets refuse Puffin files, from Spark too. A refresh of a version 3 table there fails at its stall timeout, and names the refusal.

## The checks

`testbed trial refresh` keeps two small tables as lists of files, changes them, and offers them as attached, loaded or local folders, or in S3, Delta or Iceberg.
It has one change for most of the rules that [the model refuted](refresh.md#the-model): a file overwritten under its name, a copied file, a restored vector of the same size, two more copies of a row, swapped values, and null and hot keys.
After every night, the result as each reader finds it must equal DuckDB's join, and the night must not have been full without a cause.

Spark 4.1, `deltalake` 1.7 and pyiceberg 0.12 read the results in the tests, also after a vacuum or an expiry. DuckDB 1.5.5 read all three kinds of deletes once, by hand.
Iceberg's `remove_orphan_files` was not tried. If it took the hidden files, that would cost one full join.

## A first month

`testbed month delta` ran once for three nights, with 300 MB on 10 workers at 24 Mbit/s, from a debug build on a machine whose load was about 200. So only the bytes mean much.

| | Link MB | CPU s | s |
|---|--:|--:|--:|
| A full join by the same build | 582 | 45 | 31 |
| The first refresh | 872 | 70 | 55 |
| An ordinary night | 423 | 21 | 24 |

**So a night in S3 misses its bar of 0.20, at 0.73**, as [the design](refresh.md#against-the-bars) expected it to. It shuffles only 19 MB, and nearly all the rest is downloads, since every page of the big table has a dirty row. Workers have since come to [keep those](kept-objects.md).
The first refresh spent 25 s after its join, in which it merged each group into one file. The merge's time limit applies only if the join waited for its links, and this one waited for processors.
