# Two joins created tables in one folder, or one inside the other

**Found by** a model that tested tables in stores. It delayed one join's reads while another created a Delta table in the same folder, or in the one above.
Both exited with 0, and a full vacuum of the Delta table deleted every data file of the other.

**Cause.** `check_vacant` and `check_outside_tables` ran only when a job started.

**Options.**

- Repeat both checks when the intent is made. That mends the case that was shown, but two jobs can still both pass and then both commit, since they share no object on which one could lose.
- Look after the commit. At least one job then sees the other, but it has already committed, and a commit cannot be taken back.
- Have the inner job look for jobs' folders above it. Those also belong to `--layout` results and to failed jobs, so ordinary folders would be refused.
- Have each creator show itself, and then look. At least one sees the other, before it has committed. We built this.

**Fix.** An Iceberg table already shows itself, since its manifests are written before its commit and other jobs recognise them. A Delta job writes `_delta_log/_lazyjoin/creating-ID`, which the
existing checks take for a table too. Both look again right before the conditional write. A bound job may not fail, so it answers that it has lost a race that could still be reversed.
Its next intent makes the same check and gives the refusal, and if another request may yet land, the leader already treats the outcome as unknown.
The announcement is written only while a job is bound, so a cancelled job leaves none. Whoever sees the first version deletes them all.

Iceberg's check let through every name with `lazyjoin-` in it, and so the manifests of a table inside. It no longer does.
Both checks now pass if the table itself has appeared meanwhile, since the job then loses the ordinary race for the first version.

An append to an existing table does not look again. If another program creates a table around it meanwhile, the outcome is that of doing so just after the append, which nothing here could prevent.

**What remains.** Two clashing jobs may both be refused. An Iceberg job that is refused at the last look leaves its manifests, and joins into a table below are refused until those are deleted.

**Cost.** Only a table's first commit pays. It lists its folder twice more, and makes 14 more small listings for each folder above. Delta adds one write, one listing and one deletion.

**Tests.** The two tests in `cli/tests/binary/commit_safety.rs` whose names begin with `a_join_creates_no_table_in_or_around`. Each tries all ten pairs of formats and places.

**A test that this broke.** `the_commit_of_an_ordinary_table_lists_no_shards` took fewer than 32 listings in all as proof that no shard was listed. There are now 47, and none is of a shard:
35 look for a table above, in seven folders, once for each input and three times for the result. The look of the intent gives the refusal, and the one after the announcement closes the race, so both stay.
The test now asks which prefixes were listed. No shard may be before the commit, where the total would have let a few through, and all 16 must be by the clean-up.
