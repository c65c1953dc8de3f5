# Computed keys and long partition values took a worker to gigabytes

This bug has no number. An independent review found it, and it is a sibling of [C7](bug-c7-a-file-past-the-memory.md).

## How it showed

These are the peaks of a worker of 16 MiB, whose bound is 80, in a build for tests. A machine with less to spare would have killed it.

| Request | Peak, MiB |
|---|--:|
| A join on 16, 64 and 256 keys like `v \|\| '7'`, of a table with one text of 4 MB | 213, 765 and 3,946 |
| A join on 256 keys that each add 200 letters to short texts | 262 |
| A join of a Delta table whose one partition value has 100 kB | 418 |
| The same, on `lower` of that column | 805 |
| A dry run with a filter on that column, which a reader may ask for | 246 |
| A join of a table of 3,000 columns, one of whose files has only the key | 184 |

## What caused it

A scan sized its batches, and checked its rows, by what the file stores. It then added each computed key, and each partition value, default or null for a column that the file lacks, to every row. One key had a limit, but all of them together had none.

## The fix

A scan now works out what it will add to a row, and reads so many fewer rows at a time (`rows/src/scan/split_reader.rs`). It checks each row against the row limit after every column that it adds.

The same review saw workers go on searching a `--shared` folder of 1,500 levels after its attach was cancelled. A search noticed that only at its next file. It now looks at each name (`storage/src/folder.rs`).

## The tests

`many_computed_keys_do_not_multiply_a_batch`, `a_row_that_its_computed_keys_take_past_the_limit_is_refused`, `a_long_partition_value_is_not_repeated_for_a_whole_batch` and `the_columns_that_a_file_lacks_count_towards_its_batches`
fail without the fix. `the_search_of_a_shared_folder_stops_when_nobody_waits_for_it` was not run on the old code.

## What it cost

A row that passes the row limit only with its partition values, or whose computed keys pass it together, is now refused with exit code 2. A scan that adds to its rows also adds up their lengths, which was not timed. No format or message changed.

## What is still open

This has [since been fixed](memory-of-open-joins.md#long-texts).

An expression may build four times a row's own text, and 8 MiB more, which the row limit does not allow for. `lower(v || v)` on a text of 8.7 MB took a worker of 16 MiB to 99 MiB, in a build for tests.
No fix was tried, since that limit is meant to be the same on every worker, whatever its memory. It is the known issue "Long texts", and `a_filter_that_copies_the_longest_row_stays_within_memory` is expected to fail.

## The attempt to break it

The review that found the bug ran its own requests again, and none in the table took a worker past 66 MiB. It cancelled the three longest after 10 to 15 s, as it had before.

A second independent review lost or doubled no row. Six joins with `--memory 16MiB` each gave the rows that DuckDB gives. They had up to 20 computed keys, filters, long and null partition values, and a file that lacks a list and a struct.
By reading, only the sizes of batches change. A row's partition depends on its key or its position, and not on its batch, and a search that is abandoned ends with an error, never with a part of its files.
A row of 8 MiB in a partition's folder is still joined, also on a short computed key.

**It found that the new check refused more than it must.** A join on `lower(v)`, where `v` has 5 or 8 MiB, exited with 2 on workers of 16 MiB, since the row and its key were added up.
The code before the fix joined those rows, with peaks of 52 to 75 MiB, and promise P44 says that rows of up to 8 MiB are joined.
So the keys are now added up apart from the row, and each sum has the row limit. Texts of 8 MiB on both sides were then joined with a peak of 70 MiB. The test is `a_long_row_is_joined_on_a_key_that_copies_it`. This last change has had no review of its own.
