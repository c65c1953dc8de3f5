# B697: a repair copied each leased version apart

**Found by** an independent review by a model, as an operator.

**How it showed.** A table of 13 MB had 30 leased versions. `retire` of one worker, or its death, took the other disks from 7 to 48 MiB, and jobs then failed.

**Cause.** Versions share files by hard links under names of their own, and repair fetched every name whole.

**Fix.** Of the short names that have one table, size and checksum, one is fetched at a time, the present version's first. The worker that then has the bytes links the other names (`tables/relinking.rs`). A link is credited as any found copy is, once it is listed and confirmed. A worker that fails to link gets whole copies for 30 s.

It would have been shorter to let a worker look for equal bytes whenever it is told to copy. But then the leader would still scatter the names over all workers, and each would fetch the file once.

**Test.** The case `the_leased_versions_of_a_table_still_share_its_files_after_a_retirement`.

**Cost.** An older version is whole a second or so after the present one. A review that finds a shortage goes through that table's files once more. Locally the disks now go from 5, 7, 8 and 7 MiB to 5, 7, 11 and 9.
