# B713: nights with expiring files leave a result nearly twice as large

**This bug is open.** It was found by an independent review by a model.

**How it shows.** After five nights like those of [B712](bug-b712-an-incremental-night-costs-more.md), the result is 1.7 to 1.9 times as large as a fresh one, and no night compacts it. The bar of 1.4 was set after a run with no expiry gave 1.27.

**The cause.** The table ends in about a hundred groups, each of which repeats the small table's values. Waste is measured within each group, and compaction never merges groups.

**The test** is `a_result_whose_files_expire_stays_near_the_size_of_a_fresh_one` in `cases_nights.py`, which is expected to fail.
