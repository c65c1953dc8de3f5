# `--replace-partitions` failed once a Delta partition column had been widened

**Found by** a model that tested table formats. After Spark had widened a partition column from `int` to `decimal(12,2)`, or from `date` to `timestamp_ntz`, every such join exited with 2.

**Cause.** The log keeps the old spellings, such as `7`. A scan reads them, but the commit parsed them with the kernel, which demands the new type's exact spelling.

**Fix.** The commit now uses the scan's parser, as [the entry on `CHAR` partitions](bug-b32-char-partition.md) describes. It costs nothing.

**Test.** `a_partition_is_replaced_however_the_log_spells_its_value` in `cli/tests/binary/writing.rs`.
