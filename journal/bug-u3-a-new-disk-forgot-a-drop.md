# U3: a new disk stopped being blank before it knew of earlier drops

**Who found it.** It was left open, by reading, in [B281](bug-b280-what-the-rule-for-recovery-missed.md). An independent review by a model showed it on the binary.

**How it showed.** One worker was down during a `drop`. The two that had recorded it came back on new disks, where one opening of a file took 3 s, and the coordinators were lost meanwhile. `recover` asked nothing, exited with 0, and brought the table back.

**Cause.** The mark of a blank disk was removed as soon as a heartbeat said that the cluster was whole. The records of drops come in rounds of their own, for which nothing waited.

**Fix.** The mark now goes in one place: at the end of a round of records during which the cluster was whole throughout, and whose folders are still the same ones. A change in what the heartbeat says starts a round at once.
The session reads that flag itself, in the order of the leader's messages. The dispatcher, which read it before, can lag behind a page of records, so a round against a catalog that awaits recovery could have counted.

**Cost.** A new disk is blank for two more round trips, and one for each 512 records. One that is too short of inodes to take the records stays blank, so `recover` asks about it.

**Test.** `a_disk_is_blank_until_it_has_the_records_of_earlier_drops`.
