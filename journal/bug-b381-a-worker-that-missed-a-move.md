# B381: a worker that missed a move no longer objected

## The problem

[B316's fix](bug-b316-a-stray-worker.md) let restarted coordinators ignore a worker whose cluster had none of their addresses. Its journal named the gap, and the guarantees did not. On real processes:

1. An earlier cluster runs at the addresses B, and its disks are put aside.
2. The present one is formed at A, and commits a table. One worker stops.
3. The coordinators move to B with their disks.
4. The earlier disks come back on every node but that worker, which starts with the new addresses.

The build before that fix waited, and named the worker. The build after it listed the earlier cluster's tables, although a node that knew of the commit was answering.

## Options

| Option | Verdict |
|---|---|
| Name it in the guarantees | It would trade a right answer for a wait. |
| Also demand that the worker's epoch is the earlier one | Both clusters may have run at once. |
| Drop the rule | Chosen. With the clusters' names exchanged, this is byte for byte the case that the rule served. |

The file `home.lazyjoin` and two fields of messages went with it. A worker that a leader has refused still stops no restart, which was B316's own case.

## Cost

A disk of any other cluster that is put into a worker while all coordinators are down stops their restart, until the operator follows the error.
The test that expected no wait is now `a_disk_that_comes_from_other_coordinators_during_an_outage_stops_the_restart_once`. It keeps its other assertions.
