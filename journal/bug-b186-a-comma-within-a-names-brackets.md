# B186: `select` cut a name at a comma within its brackets

A model that tested the clients found it, beside the cases of [B173](bug-b173-python-took-names-for-syntax.md). `select=["weight (kg, net)"]` was refused for lack of a column `weight (kg`.

Python cannot quote such an item, since it looks like a call. The command put its pieces together again, but then read them only as SQL. It now tries them as a column's name first.

`--select` also kept both of two doubled quotes in a quoted name, so B173's fix alone would have renamed a column `5", wide`. They now stand for one, as in SQL and `--on`.

The last two cases of `test_a_name_with_brackets_or_quotes_is_one_column` fail without the fix.

## Pieces that are columns too

A review found that `select=["w (a, b)", "a("]` still gave other columns if the table also had `w (a` and `b)`. The command tries each piece as a name before it puts any together, and Python had not told it where the item ends.

The belief that Python cannot quote such an item was wrong. An expression must have an `AS` outside its brackets and quotes, so an item with a comma and no such `AS` is a name, and is now quoted.
To make the command prefer the longer name was weighed, but a list of the two pieces would then have become one column.

**Cost.** The request's text changes for such a name, and the result spells it in the caller's case.

The three cases of `test_a_name_is_not_cut_into_the_names_of_other_columns` fail without the fix. They pass the same names to `on`, which needed no change.

## The guess is removed

Both fixes above refined a guess, and a triage by a model found more of it: `["a(", "b)"]` gave the column `a(,b)`, `["it's", "ok's"]` gave `it's,ok's`, and `["concat('x", "y') AS w"]` was computed as one expression.
The cause was that Python joined its items with commas, the command cut them at every comma, and the planner put them together again by what columns the tables had.

Now a request holds whole items, and the planner never joins two. Python sends each as its own `--select-item`, and each key as its own `--on`. The command cuts a `--select` by its text alone (`split_items`).

| Other way | Why not |
|---|---|
| Quote unbalanced items in Python | A third refinement of the guess. |
| Keep the guess for the command line, and mark Python's request as whole | It needs a stored field, and keeps two readings of one list. |
| Cut `--select` exactly as `--on` | `driver's id,owner's id` is an ordinary list, and would become one item. So a quote that follows a letter or digit opens nothing. |

**Cost.** On the command line, the names `a(` and `b)` side by side now need quotes, and `LIKE'a,%'` needs a space. Both fail with an error. A `--job-id` from before the upgrade whose `--select` had a comma inside an item is now another request.

`test_two_items_of_select_are_never_read_as_one` and `test_two_keys_are_never_read_as_one` fail on c19fc0fc.
