# B700: a disk that wrote wrong bytes got every copy if the other target was slow

**Found by** an independent review by a model.

**How it showed.** Of three workers one spoiled what it stored, and one was slow. The bad disk was sent thousands of copies, and the join failed or did not end.

**Cause.** A copy that landed ended its want, with all memory of failures. Damage that the reading back found counted against nobody.

**Fix.** The fleet counts the files of running jobs that each worker loses. From the third, the worker is [the last of all targets](copies-under-their-present-names.md), gets no moves, and is backed off, and its successes do not shorten that. Each loss is remembered for 10 s, up to ten minutes in all.

**Tests.** The case `a_slow_disk_gets_the_copies_that_another_keeps_spoiling`, and `an_append_writes_little_more_beside_disks_that_stay_bad` in the simulator.

**Cost.** A sound disk from which three such files are deleted is passed over for half a minute. Locally the join now ends in 19 s, with 97 damaged files. A repaired copy is still not read back, so only a job or a scrub finds such a disk.
