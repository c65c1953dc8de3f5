# B203: a refresh fails if both holders of a file have full disks

**Found by** the simulator, in one of [5,000 seeds with refreshes](refreshes-in-the-simulator.md). It is open, and was not run on real processes.

**How it shows.** Both holders of a file that the new version needs have full disks. The refresh fails at its stall timeout, though other workers have room. Nothing is lost.

**Cause.** A file is copied under its new name only from a holder that has linked it, and neither can. The model refuses every link on a full disk. A real one needs room only for the job's folder and its entries.

**Not tried.** Another worker could fetch the file by its old name, as for a temporary replica. Or the refresh could join in full at its timeout.

**Test.** `a_refresh_commits_though_both_holders_of_a_file_have_no_room_for_a_link` is expected to fail.
