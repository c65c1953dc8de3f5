# B204: a partition column shadows a stored one

A model that tested the latest fixes found it, in 2 of 2 runs. The commit before those fixes does not have it. In a folder or a Delta table that is partitioned by `km/h`, a stored column `km%2Fh` reads as the partition's values, and the join exits with 0.

[B181's fix](bug-b181-escapes-in-a-partition-columns-name.md) has `PartitionValues::of_columns` match both spellings, for schemas that 48ea14f5 stored. It does so in new schemas too. The escaped spelling should count only if the schema lacks the decoded one.
B181's fix stays, since that bug took only one such name.

No fix has been tried. Its script is in [the archive](runs/scripts-from-b167.tar.xz).

Its expected failure is in `cli/tests/binary/partition_names.rs`.
