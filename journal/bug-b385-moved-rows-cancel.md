# B385: equal rows that moved between groups cancelled

A comparison multiplied each row's hash by `2 * group + 1`, so that a row which had moved to another group would not cancel. Those factors are linear.
If three neighbouring groups gained one copy of a row, lost two and gained one, then both the count and the weighted sum stayed as they were, unless a carry differed.

That night's result was right, but it had the rows in the wrong groups. When the middle partition expired, the result lost rows that the table still had: 38,154 were left of 38,160, with exit code 0.
Equal rows in several partitions are common if the join selects few columns, and not the partition's own.

It was found by reading the algebra, and shown on the binary. The random histories had missed it, since they seldom have one row in three rewritten groups. No release had it.

The factor is now a seeded 128-bit hash of the group. `equal_rows_that_move_between_partitions_expire_with_their_new_ones` guards it.
