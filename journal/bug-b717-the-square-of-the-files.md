# B717: the leader's time grows with the square of a table's files

**This bug is open.** It was found by an independent review by a model.

**How it shows.** In a local run of a development build, 16 times the files took 40 times the coordinator's CPU. The test's bar of twice the linear growth is the review's, which set it after its runs.

**The cause.** With local hot sets, every scan's report calls `scanned_prefix`, which walks the worker's splits from the first.

**The test** is `the_leaders_work_grows_in_step_with_the_files_of_a_table` in `cases_limits.py`, which is expected to fail. It takes too long for every run, so it is ignored.
