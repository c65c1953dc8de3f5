# B1023: a reader's export of equal files fails beside inserts

**Found by** a model that tested a development build. It is the rest of [B709](bug-b709-an-export-beside-inserts.md).

**How it shows.** A table has 40 files with the same bytes, as partitions with the same rows have. Beside an insert a second, an export with a reader's key exits with 1: "dropped or replaced while it was read". With a client's key, or with files that differ, it ends in about 5 s.

**Cause,** from reading. `Downloads` keeps one path for each size and checksum, so each new version fetches all the other equal files again. They are not counted as lacking either, so every version is fruitless.

**Open.** The export could copy the one that it has.

**Test.** `a_readers_export_of_equal_files_ends_beside_inserts` is expected to fail.
