# A load committed a table that no command could give back

## How it showed

An independent review loaded a folder with the year 9999 in one file, and timestamps in nanoseconds in another. The load committed. Then `cat`, `export` and every join of that column exited with 2.
A user who had deleted the files after the load could not get the values back. An integer above 2^53 beside doubles did the same.

## The cause

Such folders were refused until [their types were widened](bug-new-ordinary-files-refused.md). The widened type does not hold every value, and only a reader found that out.

## The fix

Before it submits anything, `load` reads each widened column of each file in the table's type, with the scan's own reader. If a value does not fit, it exits with 2 and names the file.
An attach is not checked, since its files stay with their owner. A table that was loaded before this fix stays as it is.

## The tests

`timestamps_in_different_units_take_the_finest_or_fail_if_it_cannot_hold_them` and `integers_beside_doubles_and_durations_in_two_units_keep_their_values_or_fail`. They had demanded that such a load succeeds.
They now demand its refusal, and make their other checks, unchanged, on an attach of the same files.

## What it cost

The client reads widened columns once more. Such a folder can no longer be loaded for the sake of its other columns. No format or message changed.

## The attempt to break it

An independent review loaded and exported 14 ordinary folders with widened columns, and none was refused. They had a row of 30 MiB, a list of three million elements, 3,000 columns, very large pages,
four codecs, an empty file, missing columns and members, NaN, and the last microsecond that nanoseconds hold. A value that does not fit was refused in all 24 orders of four kinds of file, inside a list in
a struct, and as a `uint64`. It found no fault.

The two changed tests are as strict. Each old check of `head` and `export` is still made, on the same files, and the only demand that went was that the load succeeds, which was the bug.
