# B205: a percent sign changed an input's digest

**Found by** a model that tested the latest fixes, in 2 of 2 runs. An append that 48ea14f5 had committed was repeated on another cluster, or with none. It exited with 2 and advised another id, which would append twice. It took a Delta input that is partitioned by a name such as `top10%dec`. Its script is in [the archive](runs/scripts-from-b167.tar.xz).

**The cause.** [B181's fix](bug-b181-escapes-in-a-partition-columns-name.md) escaped that name in `PartitionValues`, and `Table::digest` hashes that text.

**The fix.** A name from a log is kept as it is, unless it has `/` or `=`, which 48ea14f5 refused. [B204's rule](bug-b204-a-partition-shadows-a-column.md) makes that unambiguous. It is escaped only when `export` writes it as a folder. Iceberg tables and file lists go through the same function.

**Not chosen.** Decoding in the digest would change the digests of folders such as `a%25b=1/`, which 48ea14f5 hashed with their escapes.

**The cost.** Such an input's digest differs from the one that unreleased builds since B181's fix computed.

**The test** is `a_logs_column_keeps_its_percent_sign_in_the_text_that_digests_cover`.
