# B191: Iceberg partitions of the least integers

**Found by** a model that tested table formats, as a lead: `--replace-partitions` left old rows beside new ones near the least `int`, in a `truncate` column that had been widened to `long`.

**The cause.** In 32 bits, `truncate(10, -2147483648)` wraps around to 2147483646, and the file is listed there. After the widening the same row belongs to -2147483650, so that file was not replaced.

**The fix.** Such a partition has both spellings. The wrapped value is no multiple of the width, unless that is a power of two, which never wraps. So it is no other partition's.

**A second bug** showed when the test first tried to write that row with lazyjoin: the worker aborted, because the value did not fit an `int`. The job now exits with 2, as it already did for a `long`.
Wrapping around was not chosen, since a reader that prunes by `id < 0` would skip the file.

**The tests** are the last two of `cli/tests/binary/partition_names.rs`.
