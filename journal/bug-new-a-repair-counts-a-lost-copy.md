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

An independent review broke it on real processes. Only one leader remembers the loss. If the next one takes over before the worker's sync has ended, it hears only that the copy is made, and counts it.
The file then had one copy. By reading, the same held for a repair that the leader had given up just before.

So the fix is now also at the cause: a worker reports a copy as made only if its inventory still has it (`worker/src/dispatch/copies.rs`). A loss is taken out of the inventory before it is reported, so it is either seen then or reported later.
That holds for the copies of joins and loads too. It costs one look into a table in memory, and no format or message changed.

`a_copy_that_is_lost_during_its_repair_is_made_again_under_the_next_leader` holds the sync, deletes the file and restarts the leader. With only the first fix, the file was not made again in 3 runs of 3, which were ended after 45 s.
With both, it passed 10 runs of 10, and 10 more under stalls.

A second independent review tried to make a commit or a repair wait for ever on that second fix, and could not. By reading, each way in which a copy succeeds leaves it in the inventory: a fetch, a link to a twin, a temporary replica, and a file that was there already.
A file that was reported lost is not taken to be there already, so it is fetched anew. The leader treats the new failure as it does a broken transfer, and orders the copy again.
On three real workers, loads and a join committed. Then all the stored table files of each worker were deleted in turn, each time they were made again within a second, and the result was unchanged. The review did not run the race itself.
