# B300: a served table's version went back after a recovery

**Found by** a model that had not written [the gateway](serving-tables.md), with real readers on a real cluster, before any release had it.

**How it showed.** A table was served as version 194, and DuckDB's `ATTACH` and a `DeltaTable` of `deltalake` had it open. All coordinators lost their disks, `recover` ran, and the table was replaced.
The new version was 86. Both readers looked for a version above 194, found none, and went on giving the replaced 5,000 rows in place of 6,000, with no error, even after `update_incremental`.
Their own requests renewed the lease, so that could have lasted 24 hours. Where the old version had no lease, they failed at every query until they were opened again.

**Cause.** The number came from the catalog's sequence, which begins again at a recovery. The gateway allowed for a number that is used twice, by a digest in the names of data files, but not for one that falls.

## The fix

Commits are already ordered across recoveries by the pair of the last recovery's epoch and the sequence. Delta has one signed 64-bit number, and an epoch is a time in milliseconds, which takes 41 bits.

| Option | Verdict |
|---|---|
| Pack both into the number | That leaves 21 bits, or two million commands, for the sequence. |
| Have `recover` raise the sequence above that of every restored version | It misses versions that were dropped or lost, and changes the catalog for clusters that serve nothing. |
| Give the table a new id after a recovery | A reader that finds no higher version never looks at the id. |
| **Add 65,536 times the epoch to the sequence** | It rises unless a catalog applies that many commands in a millisecond. It fits for two thousand years. |

**Cost.** Nothing that is stored changes, and a cluster that was never recovered has the same numbers. After a recovery they have 18 digits.

**What is left.** If the clocks have jumped back, two epochs can be only 64 apart, which covers four million commands between two recoveries.
A whole cluster that was restored from a backup could not tell, which [U13](bug-u13-versions-go-back-with-a-backup.md) has mended.

**Test.** `a_version_that_follows_a_recovery_has_a_higher_number_than_those_before`.
