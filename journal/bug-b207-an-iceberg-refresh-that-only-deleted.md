# B207: an Iceberg table is refused after a refresh that only deleted rows

**Found by** a model that tested the connectors, in 2 of 2 runs; the control held. A refresh only dropped an expired file, Spark inserted twice, and the history was cleaned. The next refresh exited with 2 and asked for `--replace`, though all of its files remained. No row was lost.

**The cause,** from reading: `last_refresh` in `iceberg/write/lineage.rs` accepts only a file of the last refresh as proof, and that refresh wrote none. It is [B190](bug-b190-a-refresh-that-only-deleted.md) in the other format.

**Open.** No fix was tried, and the suite has no test. `iceberg_refresh_that_only_expired.py` in [the archive](runs/scripts-from-b207.tar.xz) shows it.
