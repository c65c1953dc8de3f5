# B975: `recover` deleted a table that was made after going back a release

**Found by** a model that tested the release binary.

**How it showed.** A table is dropped under this release. The cluster goes back to 8c22211a with copies of the coordinators' folders, and that release's workers accept their own as they are. A table of the same name is made, and the cluster is upgraded again. The next `recover` exited with 0, called that table dropped, and deleted its files.

**Cause.** The workers' format stamp was not raised, so their records of endings outlasted the earlier release. And every commit with no lineage counted as older than every ending.

**Fix.** A worker's folder now also has the stamp of format 2, which 8c22211a refuses by name. The first stamp stays, since it tells a worker's folder from a user's.
A commit with no lineage also counts as no older than the recovery before it.

**Cost.** To go back takes a copy of each worker's `--data`, as the manual said already.

**Test.** `an_ending_does_not_cover_what_an_earlier_release_has_made_after_a_later_recovery`. The refusal was seen with the binary of 8c22211a, which the suite does not have.
