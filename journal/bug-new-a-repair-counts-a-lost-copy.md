# A copy that was lost during its repair counted as made

This bug has no number.

## How it showed

With one `fsync` in forty taking up to 2 s, `deleted_truncated_and_flipped_files_are_repaired_again_and_again` waited for ever in 4 of 163 runs.
In the three that were looked at, `lazyjoin tables` called every table whole while up to three files had one copy. The scrub did not find that in 70 passes.

## What caused it

A worker gives a repaired file its name, syncs the folder, and only then reports the copy. The scrub watches the file from the moment that it has its name.
If the file went during the sync, the worker reported the loss, forgot the file, and then reported the copy. The leader counted the copy, and nothing looked for it again until the worker next listed its store.

## The fix

The leader remembers a loss that is reported during a repair, by a worker whose copy it does not count yet (`leader/src/tables/maintenance.rs`). It does not believe that worker's next report of the copy, and repairs the file again.

## The test

`a_repair_whose_file_is_lost_before_it_is_reported_is_made_again` fails without the fix. With it, the test above passed 260 runs of 260 under the same slow syncs.

## What it cost

Such a repair takes one more round. No format or message changed.

## The attempt to break it

Not yet made.
