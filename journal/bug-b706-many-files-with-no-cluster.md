# B706: with no cluster, many files pass the bound on memory

**This bug is open.** It was found by an independent review by a model.

**How it shows.** A join of 80,000 small files with `--memory 16MiB` peaks at about 125 MiB, where the bound is 80.

**The cause.** Guessed: the catalog, the plan and the schedule take about 1.4 kB for each file, outside the one worker's budget.

**The test** is `a_join_of_80_000_files_with_no_cluster_stays_within_memory` in `cases_limits.py`, which is expected to fail. It takes too long for every run, so it is ignored.
