# B382 to B384: a placeholder passed for a table

In [a catalog that cannot stage](amazons-catalogs.md), a job first creates an empty *placeholder*. These were found against the imitation of Glue.

| Bug | Steps | Outcome, with exit code 0 | Fix |
|---|---|---|---|
| B382 | Two `--append` with different columns both find a placeholder. The one with its columns commits first. | The second made its own columns the table's, so the first one's values were out of sight. | Only `--overwrite-schema` redefines a table that has had a commit. The second job conflicts, as it does where tables are staged. |
| B383 | A job fails, and the next step of the night reads its table. | It got no rows, where any other catalog says that there is no such table. | A placeholder is no input. Other programs still see an empty table. |
| B384 | The mark stayed among the properties. An empty table that is made from that one's definition would carry it. | By reading: `--append` would replace its columns and partitioning. | The first commit removes the mark. |

`a_placeholder_is_no_input_and_lets_no_append_hide_a_rivals_columns` has all three, and two appends with the same columns, which both commit.

## What the fix broke

It let only `--overwrite-schema` and a placeholder's first commit change a table's columns. A refresh had just learned to follow an input that gains a column, and so failed as if a rival had created the table. The whole suite found that, and a refresh may now change them too.
