# B48: a Delta result that had lost a file of deletion vectors failed every refresh

**Found by** a model that followed up earlier leads.

**How it showed.** `--refresh` exited with 2, even with `--replace`: "its log names ..., which is not there". A plain `--replace` committed.

**The cause.** A refresh lists its table as an input, which looks up the size of each file of deletion vectors. That error ended the job before anyone asked whether the table was whole.

**The fix.** A table that cannot be listed because of what it holds is no base, so the refresh joins in full. That covers a file of vectors that is too short, too. A store that refuses or does not answer still fails the job.

**What it leaves.** An Iceberg table that has lost a manifest, or its list of manifests, fails `--replace` as well, with the file's name. A refresh now meets that error at its commit, as `--replace` does, and no longer before its join.

**The test** is `a_file_of_the_result_that_was_lost_is_made_again`. It fails on 48ea14f5.
