# After a recovery, an attach did not miss a disk that was no longer mounted

## How it showed

This is a sibling of [defect 2](defect-02-an-unmounted-input.md). Three workers had one file each under `--input`, which no table named at the time. The coordinator lost its disk, and one worker came back with an empty input.
After `recover`, `attach` exited with 0 and two rows of three.

## What caused it

Only the catalog knew that the input had once held files. A recovery learnt that again only from the manifests of attached tables.

## The fix

A worker keeps the history of its input in the file `input-history`, and reports it when a session begins. It saves a change within half a second of seeing it, and before it next answers as a witness.
A first version had only the timer, and the experiment above once killed the worker sooner than that. The leader adds it to the catalog's while that awaits recovery, and later for a worker
of whose input a recovered catalog knows nothing. At all other times the catalog decides, since only it hears of `--accept-input`.

## The tests

`an_input_that_was_never_attached_is_missed_after_a_recovery_too`. The experiment above now exits with 1.

## What it cost

There is one new event, and one small file in `--data`. An input that was accepted with `--accept-input` may have to be accepted once more after a recovery.
If the worker's `--data` is lost together with the catalog, only the manifests of attached tables still tell, as before.

## The attempt to break it

Not yet made.
