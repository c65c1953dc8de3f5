# Defect 7: the schema in a Delta log was ignored

## How it showed

A table with change data gained a `_change_type` column, and a column that was only in the log was missing.

## What caused it

A table's columns were taken from its files.

## The fix

They are taken from the log, and each file is fitted to them. [The manual](../docs/reference/delta.md) has the rules.

## The tests

`an_input_has_the_columns_of_its_log_whatever_its_files_have`, in `cli/tests/binary/delta_tables.rs`.

## What it cost

None is known.

## The attempt to break it

`deltalake` made a table with change data and an update and a delete, one with a column added to the log alone, and one whose schema was overwritten
with other types. Each join had the log's columns and the right rows, also with a filter on the added column. The folder `_change_data` itself was
refused.
