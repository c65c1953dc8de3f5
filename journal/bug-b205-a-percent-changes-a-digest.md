# B205: a percent sign changes an input's digest

A model that tested the latest fixes found it, in 2 of 2 runs. The commit before those fixes does not have it. An append that 48ea14f5 committed is repeated on another cluster, or with none. It exits with 2 and advises another id, which would append twice. It takes a Delta input that is partitioned by a name such as `top10%dec`.

[B181's fix](bug-b181-escapes-in-a-partition-columns-name.md) escapes that name in `PartitionValues`, and `Table::digest` hashes that text.

No fix has been tried. Its script is in [the archive](runs/scripts-from-b167.tar.xz).
