# B701: two disks that each hung on one file could fail a commit

**Found by** an independent review by a model.

**How it showed.** Two of five disks each hung on one file whose other copy was sound, and links were slow. A refresh or an append exited with 1 in up to half of the tries.

**Cause.** Both holders became overdue, so neither was a source for the files that they shared.

**Fix.** [Any holder that delivers is a source](copies-under-their-present-names.md) if there is no better, whether it has linked the file or not. A copy that fails is tried from another holder.

**Test.** The case `a_refresh_commits_though_two_disks_each_hang_on_one_file`.

**Cost.** Each file that the two share gets two new copies. Locally the refresh takes 32 s on links of 3 Mbit/s.
