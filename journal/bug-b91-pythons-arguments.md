# B91: the Python package cut a column's name in two, and could not pass a long statement

**Found by** two models, which tested the Python package and typed statements.

**How it showed.** `select=["a,b"]` gave the columns `a` and `b`, and not the one named `a,b`. A statement of 128 to 256 KiB raised a bare `OSError`, though the command runs it from a file.

**Cause.** The package joined a list's items with commas, at which the command cuts them. It also put everything on the command line, where Linux allows an argument 128 KiB.

**Fix.** An item of `select` with a comma, and with no bracket or quote that could make it an expression, is quoted as a name. Arguments of over 64 KiB in all go through `@FILE`, in a file that has no name and so cannot be left behind.
Shorter ones stay on the command line, since JSON cannot carry a path that is not UTF-8.

**Cost.** A program that wrote two columns in one item now gets an error that names it, and must write two items.

**Tests.** `test_each_item_of_select_is_one_column` and `test_a_statement_may_be_longer_than_a_command_line`. Both fail without the fix.

## A table named `list:x`

`load` accepted the name, and `join` and `sql` read it as the list in the file `x`. It now means the table unless there is such a file. No table's name has a slash, so `list:./x` is always a list.
To refuse the name would have stranded the tables that have it, and a new way to quote would have been more syntax. A mistyped list is now reported as a missing table and a missing file at once.
The test is `a_table_whose_name_is_like_that_of_a_list_is_joined`.

## `partition_by`, `on`, and other kinds of values

`partition_by=["a,b"]` and `on=["a,b"]` were cut in the same way, and the second silently joined on other columns. `--partition-by` had no way to spell such a name, nor one such as `price (usd)`.
It now takes a name in double quotes, with any quote in it doubled, and the package quotes each item that needs it and is no call of a transform. A quote counts only at the start of a name, so `5"` means what it did.
A single string is still the flag's own text. A name with a comma inside a transform has no quoted form.

The tester's other leads were true too. A set, a NumPy array or integer raised `TypeError`, and any iterable or real number is now taken. `read(limit=-1)` had `num_rows == -1`, and is now refused.

The ten cases of `test_each_item_of_partition_by_is_one_column`, `test_each_item_of_any_collection_is_one_key` and `test_a_negative_limit_is_refused` fail without the fixes.
