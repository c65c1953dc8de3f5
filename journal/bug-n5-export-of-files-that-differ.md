# N5. `export` refuses a table whose files differ

## How it showed

The audit loaded a table in which one file had a column of only nulls, with no type. The load committed, and `export` then exited with 2. `head` gave the right rows.

## The cause

An export copies the files' own bytes, and most readers of a folder go by its first file's columns. So it refused any table whose files differ.
Such a table used to be refused when it was loaded, until [untyped columns were allowed](bug-new-ordinary-files-refused.md).

## The fix

The export still fetches the files as they are. It checks each against the catalog's checksum, reads it with the scan's own reader, and writes it again in the table's columns and types (`rows/scan/rewrite.rs`).
So it has the values that a join sees. The rows that were written must add up to the catalog's count, and the new files are read back before the folder is published.
A value that the table's type cannot hold, such as the year 9999 in nanoseconds, fails the export with exit code 2, as it fails a join.

## The tests

`a_table_with_an_untyped_column_in_one_file_is_exported`, and the exports in the three tests before it in `cli/tests/binary/evolved_folders.rs`, which DuckDB checks.

## What it cost

Every file of such a table is decoded and encoded once on the client, three at a time. Other tables are copied as before. No format or message changed.

## The attempt to break it

An independent review exported tables whose files mix units, signs, and integers with doubles, flat and nested, loaded and attached. [It found](bug-new-ordinary-files-refused.md#a-third-review) no wrong value.
With one copy damaged or one worker down, the export was right. With no sound copy of a file in reach, it exited with 1 and left no folder. The one check that was removed had demanded the refusal.

It did find that [a load could commit a table that no export can write](bug-new-a-load-that-cannot-be-read.md).
