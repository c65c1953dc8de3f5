# B204: a partition column shadowed a stored one

**Found by** a model that tested the latest fixes, in 2 of 2 runs. In a folder or a Delta table that was partitioned by `km/h`, a stored column `km%2Fh` read as the partition's values, and the join exited with 0. Its script is in [the archive](runs/scripts-from-b167.tar.xz).

**The cause.** [B181's fix](bug-b181-escapes-in-a-partition-columns-name.md) had a kept name match both spellings, for schemas that 48ea14f5 stored. So one name could stand for two columns.

**The fix.** A kept name stands for the column of exactly that name, as in every release, and is decoded only if the table has none. Each `Field` learns its lookalikes when its schema is decoded.
If the escaped name of a new table's partition column is taken by another column, it gets `%00` appended until it is free. `export` takes that off.

**Not chosen.** The first idea was to let the decoded spelling win. That needs no padding, but 48ea14f5 could store the mirror image: a partition column `km%2Fh` beside a stored `km/h`. That table would have stayed wrong.

**The cost.** One pass over the names when a schema is decoded. A table with both columns that an unreleased build put in its catalog, between B181's fix and this one, is read as the mirror image, and must be attached or loaded again.

**The tests** are in `cli/tests/binary/partition_names.rs`. The first was the bug's expected failure. The second has either column, and both, partition a folder and a Delta table.
