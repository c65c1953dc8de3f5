# B186: `select` cut a name at a comma within its brackets

A model that tested the clients found it, beside the cases of [B173](bug-b173-python-took-names-for-syntax.md). `select=["weight (kg, net)"]` was refused for lack of a column `weight (kg`.

Python cannot quote such an item, since it looks like a call. The command put its pieces together again, but then read them only as SQL. It now tries them as a column's name first.

`--select` also kept both of two doubled quotes in a quoted name, so B173's fix alone would have renamed a column `5", wide`. They now stand for one, as in SQL and `--on`.

The last two cases of `test_a_name_with_brackets_or_quotes_is_one_column` fail without the fix.
