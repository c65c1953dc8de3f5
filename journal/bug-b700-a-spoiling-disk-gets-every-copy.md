# B700: a disk that writes wrong bytes gets every copy if the other target is slow

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Of three workers one spoils what it stores, and one is slow. The bad disk is sent thousands of copies, and the join fails or does not end.

**The cause.** A copy that lands ends its want, with all memory of failures, so damage that the reading back finds counts against nobody. A slow disk is only a last resort.

**The test** is `a_slow_disk_gets_the_copies_that_another_keeps_spoiling` in `cases_disks.py`, which is expected to fail.
