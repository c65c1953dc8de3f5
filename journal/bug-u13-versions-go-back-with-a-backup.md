# U13: a served table's versions went back with the backup of a whole cluster

**Found by** the model that fixed [B300](bug-b300-served-versions-go-back.md), as what that fix left. It was not shown with a real reader.

**Cause.** A version's number counted the epoch of the last recovery, and a cluster that is restored whole has had none. So its next versions had numbers that readers had passed, and those kept their old rows.

**Fix.** The number counts the quorum's epoch at the commit, which the lineage stores. Every restart begins one by the clock. An earlier release's versions keep their numbers, which are lower.

**What is left.** Until the table's next commit, a reader that has a lost version open finds no higher one. Clocks that are set back still leave room for only four million commands.

**Cost.** All new versions have numbers of 18 digits, as they had after a recovery.

**Test.** `a_version_that_follows_the_restore_of_a_whole_cluster_has_a_higher_number_than_those_it_has_lost`.
