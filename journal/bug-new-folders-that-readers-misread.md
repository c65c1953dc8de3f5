# New: a result had folders that readers skip, or take for another column

## How it showed

A join into plain files with `--partition-by .p` exited with 0, and pyarrow read no rows from the result. lazyjoin itself found no file there.
With columns `p` and `P` and `--partition-by p`, it exited with 0 too. DuckDB then gave `P` the values of `p`, and a later join of lazyjoin had no `p`.

## The cause

A column's name became that of the folders unchecked. Readers skip a folder whose name begins with a dot, and some match folders to columns in any case.

## The fix

Both are refused for plain files, with exit code 2 (`plain_layout` in `rows/layout/mod.rs`). So is a transform such as `bucket(4, id)` if the name of its folders is of either kind.
Delta and Iceberg tables list their files, and are unchanged: each read back rightly, except that Delta already refused `p` beside `P`.

A name that begins with `_` is still allowed, as in Spark. lazyjoin and DuckDB read such a result, but pyarrow skips its folders by default, which [the manual](../docs/reference/files-out.md#partitions) now says.

## The test

`plain_files_are_not_partitioned_into_folders_that_readers_skip_or_take_for_another_column`, which fails without the fix.

## What it cost

Such a column must be renamed first, or the result be written as an Iceberg table. No format or message changed.

## The attempt to break it

An independent review looked for ordinary use that is now refused, and found none. It partitioned plain files by one column, by that column in another case, by two, by `bucket` and `truncate`, by a column together with its own `bucket`,
and by a column whose twin has a suffix. Each was accepted. By reading, the check is reached only for plain files whose layout the caller has not stated. The fix changed no existing test.
