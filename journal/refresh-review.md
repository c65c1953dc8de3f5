# A review of refresh: faults, odd tables and lost files

A model that wrote none of the feature tried to make it show a wrong row, lose a file, leak one, or fail without need. It found no wrong row and no file deleted too early.
All that it did find lies in what a refresh takes on trust. Its scripts were thrown away, and [the audit](audits.md) has no refreshes yet.

## What held

| Trial | Size | Checked |
|---|---|---|
| Three rival writers, two readers, drops, cancels and repeated ids, on four workers, into cluster tables and into Delta and Iceberg in a shared folder | 164 faults, 6,900 writes, 5,300 reads | Each read is one whole night by DuckDB. Nothing stays on the workers after the drops. |
| 20 pairs of key types, with nested values, and null-safe, computed and unselected keys | 1,044 nights | DuckDB's rows, through `cat`, `export`, delta-rs and PyIceberg |
| Spark deletes, restores, vacuums, renames and upgrades between nights | 4 tables, 8 nights | Spark's own join |

The faults were kills, pauses, old and empty disks, rot, blackouts, retirements, and recoveries from lost or restored coordinators. S3 was not among the stores.

## What did not

| Fault | Fix | Not chosen |
|---|---|---|
| A Delta or Iceberg table that had lost a data file was reported `unchanged` or `incremental`, since only a strike reads kept files. | List the folders of the jobs that the record names, while the log is read. Its cost on a real store is not measured. | Listing the table's folder grows with its history. A request for each file is far more. |
| Deleting both copies of a stage's result failed 6 of 6 jobs, after the stall timeout. A lost file of the last version cost that timeout, 20 s against 0.8 s now. | Start over once a running stage needs a file with no holder. A link that finds no file reports the loss. | Starting over when holders are only down would trade a wait of two minutes for a full join. |
| After Spark wrote a checkpoint with no JSON statistics, each refresh that struck a row failed. Delta needs a count of rows beside a vector. | Join in full. | The kernel can make JSON of the parsed statistics, but a bound that it spelt wrongly would hide rows, and that was not tried. |
| Six old records, and over 20 files of stages, stayed in `_lazyjoin/` after 52 faults. A job that ends in a new epoch skips its clean-up, as a killed one does, and no vacuum looks there. | A refresh deletes all unneeded hidden files of the job that it replaces, and any that are a week older than the newest. | Deleting every unneeded file at once would fail a rival's full refresh. |
| `--copies-across racks` on a right table with copies across machines gave `unchanged`. | Such a base is adopted under the new rule. | |

Damage inside a kept file of a Delta or Iceberg table was noticed only if a strike read it, until [files got stamps](bug-k7-a-damaged-file-is-kept.md).
