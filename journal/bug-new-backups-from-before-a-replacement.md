# `recover` could not run on backups from before a `replace-coordinator`

This bug has no number. [The outside audit](../docs/audit.md) found it in seed 300103. It is still open, as the known issue "Old lists of coordinators".

## How it showed

A coordinator was replaced and switched off. Every coordinator then lost its disk. Two came back on backups from before the replacement, and the new one came back empty.
`recover` exited with 1 each time, and asked for the coordinator that had been replaced. Nothing was lost, but the cluster stayed down, and nothing told the operator the way out.

## What caused it

A backup holds the list of coordinators of its time. The restored coordinators take up that list, in which the new one has no seat. A recovery needs every coordinator of the list.

## Why it is not fixed

To the two on backups, the absent coordinator looks like one that is only down or cut off. That one may have the current log, with which no recovery is needed, and a recovery forgets running jobs and whatever only that log knows.
The coordinator that took its seat may likewise be running out of their reach. Only the operator knows that every current disk is gone.
The workers keep a later list, and the coordinators could be made to take it from them. But that would be a new way to change the quorum's members, outside its log and outside the model check. It was not tried.

## What has changed

Both errors with which `recover` waits for coordinators now give the way out (`coordinator/src/clients.rs`), and so does [the guide](../docs/operating.md#recover-from-the-loss-of-every-coordinator):
if no coordinator has its current disk, move every `--data` aside, start the present coordinators with the present `--peers`, and run `recover`. That is the ordinary recovery from empty disks, and it deletes no backup.

## The test

`backups_from_before_a_replacement_are_recovered_as_the_error_says`, in `cli/tests/binary/recovering.rs`, has the expected failure. It also demands the advice, follows it, and compares every table with what was confirmed.

## What it cost

Two errors are longer. No format or protocol has changed.

## The attempt to break it

An independent review only read the change, which lengthens two errors, and found no fault. No existing test was changed.
