# B604: an append took effect twice after `recover`

**Found by** an independent review by a model. Six clients appended under their own ids, and the coordinators' disks were lost. Each command was run again, and up to three rows were then there twice.

**Cause.** A version that is replaced before it is confirmed gets no manifest. Its rows were in its successor's, which named only its own job. The record that the id is spent is stored one phase later.

**Fix.** The manifest has the [lineage](lineage.md), so whatever brings back the rows brings back the ids. No entry leaves that list before the workers have recorded its name. A job also fails at its commit if the table has come to contain its name, as a second recovery can bring about.

The first form of this fix listed only the jobs that continue a table. But the `load --replace` beneath an append may have had no manifest either, and its repeat would then have replaced the table again. So the list begins with that job.

The reviewer's script waits for a manifest that has skipped a version, and no longer sees one by itself. The likely reason is that edits now link their files in turn, so that one's manifest is stored before the next commits.
With manifests refused for six seconds in every eight, it saw six skips in two runs and no row twice. With three in every six, 8c22211a doubled five rows.

**Cost.** That of the lineage.

**Test.** `an_append_that_only_its_successors_manifest_shows_does_not_run_again` in `end-to-end/tests/binary/lineage.rs`, and `client/recovery/histories.rs`.
