# B701: two disks that each hang on one file can fail a commit

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Two of five disks each hang on one file whose other copy is sound, and links are slow. A refresh or an append exits with 1 in up to half of the tries.

**The cause.** Guessed from the code: both holders become overdue, so neither is a source for the files that they share.

**The test** is `a_refresh_commits_though_two_disks_each_hang_on_one_file` in `cases_disks.py`, which is expected to fail.
