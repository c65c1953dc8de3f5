# B203: a refresh failed if both holders of a file had full disks

**Found by** the simulator, in one of [5,000 seeds with refreshes](refreshes-in-the-simulator.md). It was not run on real processes.

**How it shows.** Both holders of a file that the new version needs have full disks. The refresh fails at its stall timeout, though other workers have room. Nothing is lost.

**Cause.** A file is copied under its new name only from a holder that has linked it, and neither can. The model refuses every link on a full disk. A real one needs room only for the job's folder and its entries.

**Fix.** At the stall timeout, a file that no holder could link counts as lost, if the workers that have failed no link could hold its copies. The refresh then joins in full, once, as it does for any lost file.

**Not chosen.** Another worker could fetch the file by its old name. That would save the wait and the full join, but needs a new order to workers.

**Cost.** Such a refresh takes its stall timeout and a full join. It gives a missing or damaged file as its reason.

**Test.** `a_refresh_commits_though_both_holders_of_a_file_have_no_room_for_a_link` was the bug's expected failure, and passes with the same seed.
