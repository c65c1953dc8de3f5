# A recovery brought back neither version of a table that was being replaced

## How it showed

Every node was killed during a `load --replace`, as soon as one worker had recorded the replacement, and the coordinator lost its disk. `recover` exited with 0, and the table was gone.
The files of both versions were listed as leftovers, which `--delete-leftovers` would have deleted. That happened in 7 of 12 tries.

## What caused it

The leader asked for the new manifest and for the record that the old version was replaced at the same moment. The record is an empty file, and the manifest needs a sync, so the record usually came first.
A recovery leaves out a version that is on record as replaced, and cannot restore one that has no manifest.

## The fix

A round of witnessing that carries such a record begins only once the keepers have answered about its manifests. A worker that connects meanwhile is not given the record either.
If the new version has itself been replaced already, the round waits until that is logged too, and stores the latest manifest.
A power cut in between now leaves both manifests, and the older version comes back as `NAME.VERSION`.

The round still goes on if every keeper fails or falls silent, since replacing a table is one way to free full disks. Other keepers are then asked.

## The tests

`no_worker_records_a_replacement_before_the_new_manifest_is_stored`, among the leader's scripted tests. With the fix, the experiment above lost the table in none of 12 tries.

Four random runs of four minutes then replaced tables from four clients at once, and killed every node 150 times in all. After each time, all coordinators' disks were emptied, or one disk was old, cloned from
another node or damaged, or two had changed places, or nothing more happened. Every table came back whole, and in a version no older than its last confirmed one.

## What it cost

A commit that replaces a table waits for the two steps one after the other, which is one more round trip and sync. That was not measured. No format or message has changed.

## The attempt to break it

Not yet made.
