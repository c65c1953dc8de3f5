# B699: after a loss, a very slow disk reads back while its last copies wait

**This bug is open.** It was found by an independent review by a model.

**How it shows.** One disk reads 0.1 MB/s, and a worker that shares files with it is lost during a refresh. The disk reads back for minutes, and hardly any of the few megabytes that only it holds are copied.

**The cause.** Reading back keeps the disk so busy that it counts as stalled, and such a holder is no source even if it is the only one. The reading is progress, so the stall timeout does not end the wait. This was read only in part.

**The test** is `the_last_copies_on_a_very_slow_disk_are_sent_before_it_reads_back_the_rest` in `cases_disks.py`, which is expected to fail.
