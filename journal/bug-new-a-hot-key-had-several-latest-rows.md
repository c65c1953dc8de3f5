# A hot key was joined to several "latest" rows

The model that fixed [B49](bug-b49-a-with-was-two-tables.md) found it by reading. Both sides of a join were reduced by `DISTINCT ON`, the larger one in groups narrower than the key.
The smaller side had 900 keys, and the result had 902 of its rows, in 5 of 5 runs on three workers. It exited with 0.

## The cause

The rows of a hot key are spread over several tasks, each of which gets all of the other table's rows with that key, and chooses the first for itself. Among ties, each kept the row that had come first.

## The fix

Before a join of two tables, ties are broken by the remaining columns (`side_firsts` in `rows/src/resolved/matching.rs`). The same five runs then had 900 rows.
Not spreading such a key would also have been right, but would leave it to one task. The cost is a comparison of further columns for rows that tie, which was not timed.
Rows that differ only in the sign of a zero or the bits of a NaN still tie.

## The test

`all_tasks_of_a_hot_key_choose_the_same_row_of_the_other_table` fails on 48ea14f5. Its first version ran with no cluster and passed there, as did six runs by hand. Only several workers showed the bug.
