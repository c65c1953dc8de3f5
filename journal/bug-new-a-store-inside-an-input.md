# An attach took in the files of a worker's own store

## How it showed

The workers' `--data` lay inside their `--input`. An attach of that folder exited with 0, and its table had 500 rows where the user's files had 100. The others were those of a loaded table.
Once that was dropped, the attached table could not be read.

## What caused it

Stored files are plain Parquet, and nothing told them from the user's own.

## The fix

The one search of folders leaves out a segment or a draft in a folder that has a worker's stamp, for `attach`, `load` and a join with no cluster alike.
A first version refused such a file, but that error ends with the advice to remove the file, which would have deleted a copy.

## The tests

`a_workers_store_is_no_part_of_a_table_in_the_folder_around_it`.

## What it cost

To load the files of a store on purpose, copy them out of `--data` first.

## The attempt to break it

An independent review attached the folder, the store, globs over both, and one segment by its name. None took in a stored file.
It broke the fix with a `store` that was a link into `--input`: no stamp lay above the real folder, and the attach exited with 0 and had 900 rows instead of 300.
A store that is a link, or on another device than `--data`, now holds the file `.lazyjoin-claim`, by which the search knows it. A draft is known by its name alone.
The test is `a_store_that_is_a_link_into_the_input_is_no_part_of_a_table_there`. The test that a45083c changed now compares the tables' bytes, which is as strict as the refusal that it demanded before.
