# A recovery gave a table's name to a table of another cluster

## How it showed

A worker started on another cluster's disk, whose mark had been deleted. `status` advised `recover`, which exited with 0. The name `t` then gave the other cluster's rows, and the true table had been renamed.

## What caused it

Versions of one name are ordered by their positions in the log, and a manifest did not say whose log that was.

## The fix

A manifest names its cluster, and one of another cluster counts as older than any of this one. It is still restored, under `NAME.VERSION` if its name is in use, since that is the only way back for stores whose marks are all lost.

## The tests

`a_table_from_another_clusters_disk_takes_no_name_from_one_of_this_cluster`.

## What it cost

Manifests of format 2 have one more optional field. One that was written without it counts as this cluster's own, as before.

## The attempt to break it

An independent review read the ranking and the two places that use it, and found no way past it for a manifest that names its cluster. It upgraded a cluster from 659d62f, replaced one of two tables, and lost every coordinator.
`recover` brought back the latest version of both, from manifests with and without the field, and a job id that 659d62f had spent stayed refused. It did not try another cluster's disk beyond the test above.
