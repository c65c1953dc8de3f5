# New: a key that its own table could not hold matched nothing

## How it showed

A folder had a timestamp key in milliseconds in one file, and in nanoseconds in another. The first file had the year 9999, and so had the other table, in milliseconds.
An inner join left that pair out, and exited with 0. A comparison of random tables with a model of the join found it.

## The cause

A key that does not fit the type in which the sides are compared becomes null, if its unmatched rows are not wanted. That is right only because the other side cannot have such a value.
But [the folder's column had been widened](bug-new-ordinary-files-refused.md) to nanoseconds, which end in 2262, so the year 9999 was beyond the types of both tables, and yet in the files of both. Each side dropped it.

## The fix

A key is dropped only if it fits its own table's type (`rows/input/convert.rs`). Otherwise the join fails with exit code 2, as it does for any other column, and as the documents said.

## The test

`a_key_that_its_own_table_cannot_hold_never_just_matches_nothing`.

## What it cost

Such a join now fails even if the key has no partner. No format or message changed.

## The attempt to break it

An independent review ran over 1,200 joins on keys whose files mix units and signs, some tables with values beyond their own types, and [found no lost match](bug-new-ordinary-files-refused.md#a-third-review).

Another review saw its test fail without the fix. On a build from before them, it also saw the failure of the seven tests of the binary that came or changed with this fix and its siblings: mixed types, folders with times, filters, and fastparquet's INT96.
