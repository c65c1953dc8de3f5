# A test of the scrub raced the repair that it waited for

## How it showed

`deleted_truncated_and_flipped_files_are_repaired_again_and_again` failed once in a full run, with `DirectoryNotEmpty`.

## The cause

The test deleted a running worker's store file by file. The worker noticed, and began to fill it again before the test had removed the folder.

## The fix

The test renames the store away, which takes all of it in one step. It still demands every file back, and a right table from that worker alone.

## The test

The same one.

## The cost

None.

## The attempt to break it

An independent review read the change. The worker loses the same files, and the test still waits until each is back at its old path with its old bytes. The renamed folder is outside `--data`,
so the worker cannot take them from there. The test is as strict.

## The same race in a test of exports

`an_export_that_lacks_one_file_leaves_nothing` damages both copies of a file, and expects the export to fail. Once, in CI, the export succeeded.
Workers begin to scrub 10 s after they start. If the test stalls then, between its two writes, the first copy is repaired from the second before that is damaged.
A sleep of 14 s between the writes gave the same failure, with the same output from the export. The test now pauses both workers while it damages the files, and asserts what it did before.

Such stalls were common, because all 637 end-to-end tests shared one process of 4.5 GB, and each fork held up its other threads. `testing/each_test.py` now gives each test its own process.
