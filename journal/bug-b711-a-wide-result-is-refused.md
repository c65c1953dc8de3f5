# B711: a wide join's result is refused as an input

**This bug is open.** It was found by an independent review by a model.

**How it shows.** A join of 7,000 columns with `--memory 128MiB --threads 8` writes about 100 row groups of 28 rows into one file. With the same flags its footer is too large to read.

**The cause.** A row group gets half of a thread's memory, and merging chooses files by bytes alone. Nothing bounds columns times row groups in what is written.

**The test** is `a_wide_result_can_be_read_with_the_memory_that_wrote_it` in `cases_limits.py`, which is expected to fail. It takes too long for every run, so it is ignored.
