# B715: a partitioned result waits for one slow disk

**This bug is open.** It was found by an independent review by a model.

**How it shows.** One disk of five drops to a fiftieth as the result is written for the second time. The job takes 120 s more, where that worker's death costs 8.

**The cause.** The second writing is shared out by bytes, with no look at a disk's speed. A batch is taken back only once the whole job stands still.

**The test** is `a_partitioned_result_is_not_written_again_by_a_disk_that_has_turned_slow` in `cases_disks.py`, which is expected to fail.
