# B716: with `--trust-reads-within`, a refresh waits for one slow disk

**This bug is open.** It was found by an independent review by a model.

**How it shows.** On a night when the readings are too old, a slow disk reads all that it holds. That took 26 s, against 1.6 s without the flag.

**The cause.** The flag turns off late copies and reading ahead. All files go in one question, which measures no rate.

**The test** is `a_refresh_that_trusts_recent_reads_does_not_wait_for_a_slow_disk` in `cases_disks.py`, which is expected to fail.
