# B720: one night compacts nearly all of a table with no partitions

**This bug is open.** It was found by an independent review by a model.

**How it shows.** A refresh should compact about a third of a table at most. One night joined 35 of 40 files again.

**The cause.** The limit is tested before a group's own cost is added, and without partitions most files share one group.

**The test** is `one_night_compacts_only_a_part_of_a_table_with_no_partitions` in `cases_nights.py`, which is expected to fail.
