# B699: after a loss, a very slow disk read back while its last copies waited

**Found by** an independent review by a model. **It is partly fixed.**

**How it showed.** One disk read 0.1 MB/s, and a worker that shared files with it was lost during a refresh. The disk read back for minutes, and hardly any of the few megabytes that only it held were copied.

**Causes.** A stalled or overdue holder was no source, even if it was the only one. Reading back kept it so. The repair and the refresh each fetched the file. And the holder read up to a MiB before it sent a byte, while its receivers gave up after 4.5 s.

**Fix.** [One order of sources, and one copy](copies-under-their-present-names.md). A slow disk reads nothing back while it has last copies. A sender reads in steps of about half a second (`worker/read_steps.rs`).
With a rest only while a copy was under way, the case failed in one run of six: the copies timed out, and the disk went back to reading. With the steps, and a rest only while the disk was thought to deliver, it failed as often.

**What is left.** The review's script now holds: the disk reads 11 MB for 5.5 MB of last copies, and all are copied. But the case `the_last_copies_on_a_very_slow_disk_are_sent_before_it_reads_back_the_rest` allows 2.5 times those bytes, and on a starved machine one run of fifteen still passed that. The cause is not known, since no failing run had a debug log. The case stays an expected failure of a race.

**Cost.** Each file that is served from disk takes one more read, of 32 KiB. A batch that the disk has begun is still read to its end.
