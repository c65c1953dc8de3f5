# B718: a filter that drops each file's first rows has the big table sent to every worker

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Files are in the order of time. On eight workers a filter for the mornings shuffles 75 MB, and one for the afternoons 322 MB.

**The cause.** The size estimate tries the filter on the first 32,768 rows of each split, so the side is taken for empty. Nothing plans again when the scans show its size.

**The test** is `a_filter_that_drops_the_first_rows_of_each_file_gets_no_worse_plan` in `cases_limits.py`, which is expected to fail.
