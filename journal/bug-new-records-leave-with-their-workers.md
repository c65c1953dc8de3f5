# The records of drops and job ids left with the workers that had witnessed them

## How it showed

In a random run of faults and operators' commands, workers were retired or wiped one at a time, and the coordinators were later recovered. A repeat of an old `attach --replace --job-id` then ran again,
and replaced the table's latest version. In the same way, a dropped table came back once every witness of the drop had been retired, from the manifest on a worker that had been away.

## What caused it

Copies and manifests are made again when a worker goes, but a record of a drop was written only while the drop was new. So a cluster that renewed its workers lost them all, with no fault at all.

## The fix

A worker that arrives with an empty disk is sent the records that the catalog remembers, up to 20,000, with the latest drops first. It is sent only those that a majority has already recorded, so none can
precede the manifest of a replacement. It writes them in the background and uses no spare file for them, so a full disk still joins the witnesses.

## The tests

`the_record_of_a_replacement_outlasts_every_worker_that_witnessed_it`. The experiment with the dropped table now leaves it out.

## What it cost

There is one new order, of up to about 500 kB, and a new worker makes up to 20,000 empty files. The time was not measured. Nothing waits for them, so a worker that is killed just then goes without the rest.

## The attempt to break it

Not yet made.
