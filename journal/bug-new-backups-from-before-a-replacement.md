# `recover` could not run on backups from before a `replace-coordinator`

This is K39. [The outside audit](../docs/development/audit.md) found it in seed 300103.

## How it showed

A coordinator was replaced and switched off. Every coordinator then lost its disk. Two came back on backups from before the replacement, and the new one came back empty.
`recover` exited with 1 each time, and asked for the coordinator that had been replaced. Nothing was lost, but the cluster stayed down, and nothing told the operator the way out.

## What caused it

A backup holds the list of coordinators of its time. The restored coordinators take up that list, in which the new one has no seat. A recovery needs every coordinator of the list.

## The fix

At first only the errors were changed, to advise moving every `--data` aside. To the two on backups, the absent coordinator looks like one that is only down, and only the operator knows that every current disk is gone.

But `recover` is that operator's word. A coordinator that is asked for a recovery now adopts the workers' list (`recall_members` in `quorum/src/hearsay.rs`) if all of this holds:

- No coordinator that it hears is in an epoch, and every log ends before the position of the worker whose list it is.
- Some coordinator of its own list is absent, or the logs name others than its `--peers` do.
- Every coordinator on the workers' list answers, and none has a later membership. If one has, that is adopted.

The list's version is the worker's term plus its index. That is above every version logged by then, so the others adopt it as they would any other, and two coordinators that heard different workers settle on the later list.
The recovery itself still needs every coordinator of that list, by the usual rules.

## Rejected

- To take the list as version 0, as [empty coordinators](bug-b80-recover-with-the-usual-peers.md) do. A backup from between two replacements has version 2, which would override it at once.
- To have workers keep the real version. Those of earlier releases have none, and a leader names a list before it has logged it.
- To adopt it with no operator. A stored list cannot be taken back, and a worker's may be old.

## Cost

`recover --dry-run` can change the stored list. The new rule is not in the model check.

## The tests

`backups_from_before_a_replacement_are_recovered`, in `cli/tests/binary/recovering.rs`, and the [interrupted replacements](interrupting-every-procedure.md).
