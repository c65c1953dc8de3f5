# Defect 2: an attach left out the files of an unmounted input

## How it showed

Four workers held two copies of each file. Two restarted with `--input` missing or empty, and an attach committed 25 rows of 30 with no warning.

## What caused it

A worker that could not look was taken for one that had found nothing.

## The fix

The catalog remembers what each worker's input was, and an attach is refused while one has gone, moved or become empty unseen. [Showing that an attach
is complete](complete-input.md) has the details.

## The tests

`an_attach_notices_an_input_that_is_gone_even_after_the_workers_disk_is_wiped` and `a_worker_that_returns_with_another_input_folder_stops_an_attach`,
in `cli/tests/binary/attach_inputs.rs`. The chaos fault `Unmount` does it under load.

## What it cost

An input that was emptied while its worker was down takes `--accept-input` once.

## The attempt to break it

The two workers came back with a missing folder, with another empty one, and with the same path emptied and `--data` wiped. The folder was also
swapped under running workers, and emptied before the cluster's first attach. Every attach exited with 1 and named both workers, and `--min-copies 2`
did not get past it either. A worker that has never had its input cannot be noticed, as [the manual](../docs/guide/attaching.md#what-it-cannot-know) says.
