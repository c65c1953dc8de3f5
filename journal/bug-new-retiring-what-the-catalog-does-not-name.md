# `retire` called a worker safe to switch off that had the last copy of a file

## How it showed

This is a sibling of [L5](bug-l5-retiring-the-last-sound-copy.md), and showed in two ways.

- Both holders of a file were down during a `recover`, which advised to retire the workers that were gone. `retire` exited with 0 for both, without `--force`. When they came back, they were refused as retired.
- The stores of both holders were moved away for some seconds, as when disks are mounted again, and were moved back. The table was still unreadable 25 s later, and `retire` exited with 0.

## What caused it

A retirement looked only at the files for which the catalog named the worker, and at what the worker had listed. A worker that is down lists nothing, and one that runs listed its store only when its session began.

## The fix

- Without `--force`, no retirement ends while a stored file of a table has no holder that is up, or while a worker has the manifest of a table that the catalog lacks. Nor does one end after a partial recovery,
  if enough workers are away to have all three manifests of a table. `retire` says what to bring back.
- The scrub's frequent check also looks for files that the worker does not know of, and the leader then has them confirmed and counts them.

## The tests

`a_worker_that_a_recovery_could_not_look_at_is_not_retired_with_what_only_it_has`, `a_worker_that_lists_nothing_retires_only_by_force_while_a_file_has_no_copy` and `files_that_come_back_under_a_running_worker_count_again`.

## What it cost

A table that has lost a file for good holds up every unforced retirement until it is dropped or replaced. Each worker lists its store every 30 s. No format or message has changed.

## The attempt to break it

An independent review did not break it. With both copies of a file deleted, `retire` exited with 1 and named the table. `--force` went through, and so did a plain retirement after the table was dropped.
A worker that returned after a recovery with the manifest of a replaced version held up a retirement until `recover` was run again, as the error advised.
Retirements also ran under [disk faults and cuts](bug-new-a-replaced-table-vanishes.md#the-attempt-to-break-it), and none lost a file.
The test that d698aac rewrote ends with an export where it had a join, since only one worker is left running. It still demands that every file counts again.
