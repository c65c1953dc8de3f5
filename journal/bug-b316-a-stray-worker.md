# B316: a stray worker stopped a restart

## The problem

Coordinators that have all restarted [wait while a stable worker names another cluster](bug-b103-foreign-disks-outvote-running-nodes.md#one-workers-objection-is-enough), since their own disks may be the wrong ones.
So one worker with a stray disk could sit unnoticed for months, and then stop the cluster after a power cut.

The objection means one thing: *my cluster may have had these coordinators since yours last ran*. It can be dropped wherever that is known to be false.

The second option below was [taken back](bug-b381-a-worker-that-missed-a-move.md), with its test.

## Options

| An objection does not count if | Verdict |
|---|---|
| a leader of this log has refused that worker, at that very position | Chosen. This cluster has then run since the worker last heard its own. If the other runs again, the position moves and the objection is back. |
| the worker's cluster had none of these coordinators' addresses | Chosen. These disks cannot have taken its place. A worker keeps the list from its last welcome in `home.lazyjoin`. |
| the worker's epoch has an earlier number than the log's | Epochs are numbered by the clock. It would end the last case below, and let a clock that is set back serve an earlier cluster's tables. |
| few workers object | That is the loss which led to the rule. |

The stray worker is refused as before, and nothing on its disk is changed. `status` now names it while it calls.

## What is left

A disk of an earlier cluster *at the same coordinators' addresses*, which first appears *while all of them are down*, still stops the restart until an operator chooses.
With the two clusters' names exchanged, that is `another_clusters_disks_on_every_coordinator_stop_a_restart_while_a_worker_objects` byte for byte, where going on serves the wrong tables. So does a disk from a release that kept no list.

A worker's list is as old as its last session. If every coordinator has moved to an earlier cluster's addresses since, and that cluster's disks then return on them and on its witnesses, this worker no longer objects.

## Cost

One entry in the log for each stray disk, and the coordinators' addresses in each hello.

## Tests

`a_stray_worker_that_the_cluster_has_refused_is_named_and_stops_no_restart` and `a_disk_that_comes_from_other_coordinators_during_an_outage_stops_no_restart`. The tests of the objection pass unchanged.
