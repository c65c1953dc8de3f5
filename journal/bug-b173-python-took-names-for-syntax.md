# B173: Python took some columns' names for syntax

A model that tested the fix of [B91](bug-b91-pythons-arguments.md) found it. `partition_by=["hours (total)"]` and `on=["w (kg), net"]` were refused, though the tables had such columns.

The first was read as Iceberg's transform. The second was not quoted, since any bracket or quote made an item count as an expression, and the command then cut it at its comma.
Looking for the same mistake found `"it's, ok"`, `"[0, 9]"`, and `["driver's id", "owner's id"]`, whose two apostrophes hid the comma between the items.

An item is now quoted if it has a comma outside balanced brackets and quotes, which no expression has. So is a key that is not balanced. A transform must have its bracket directly after its name.

To let a column's name win over a transform, as it does over an expression in `--on`, was weighed. The transform is parsed before any schema is known and its text is not kept, so the stored request would have had to change.
A column that is named exactly like a call, or like `a=b`, still needs the double quotes that the manual shows.

**Cost.** In a list, `"day (at)"` is now a column's name. The manual has always written `day(at)`.

**Tests.** `test_a_name_with_brackets_or_quotes_is_one_column` and a case of `test_each_item_of_partition_by_is_one_column` fail without the fix.
