# B207: an Iceberg table is refused after a refresh that only deleted rows

**Found by** a model that tested the connectors, in 2 of 2 runs; the control held. A refresh only dropped an expired file, Spark inserted twice, and the history was cleaned. The next refresh exited with 2 and asked for `--replace`, though all of its files remained. No row was lost.

**The cause,** from reading: `last_refresh` in `iceberg/write/lineage.rs` accepts only a file of the last refresh as proof, and that refresh wrote none. It is [B190](bug-b190-a-refresh-that-only-deleted.md) in the other format.

**The fix.** The property that has the refresh's sequence number now also has that of the last full refresh. Every file that the refresh kept has a number between the two, and a replacement's files have later ones.

**Not chosen.** Accepting any number up to the refresh's needs no new state. But a rollback to rows from before the first refresh would then pass, and be erased.

**The test** is `an_iceberg_refresh_follows_one_that_only_expired_though_the_tables_history_is_gone`.
