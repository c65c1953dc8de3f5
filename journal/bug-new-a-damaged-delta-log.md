# New: two kinds of damage to a Delta log went unnoticed

## How it showed

The latest commit of a local table was a symbolic link to nothing, as git-annex leaves a file that it has not fetched. A join read the version before, and exited with 0. So does `deltalake`.
A log that gave a `byte` partition the value 300 made a result in which pyarrow read 44. `deltalake` refuses that table.

## The cause

The library that lists a local folder leaves out such links. A partition value was checked only against its storage, which has 32 bits.

## The fix

A log on a disk that has such a link is refused (`storage/stores/shared_folders.rs`), and a partition value must fit its column's type (`rows/partition_values.rs`).

## The tests

`a_commit_that_is_a_link_to_nothing_is_not_passed_over`, and one more table in `what_cannot_be_read_rightly_is_refused_by_name`. Both fail without the fix.

## What it cost

The folder of a log on a disk is read once more for each listing. That was not measured. No format or message changed.

## The attempt to break it

An independent review read the fix, and ran both tests. A link whose target exists is still read, and so is an entry that is deleted during the listing and is no link. Every value that fits a `byte` or a `short` is parsed as before. It found no fault.
