# B164: a seeded split overlapped once the Ray cluster had grown

A model that tried to break the fix of B134 found it. A node was added between reading the two parts of a split. Of 300,000 rows, 44,391 were in both and 44,594 in neither.

That fix kept the number of tasks, but Ray then cut each task's output into more blocks, which changed the seeds. A dataset now states its number of blocks when it is opened: two for each CPU, and at most one for each segment.
So a table of few segments is read in few blocks, and `repartition` makes more.

Without the fix, `test_a_seeded_split_has_every_row_once_though_ray_grows_between_its_parts` finds only 204,757 of 240,000 rows.
