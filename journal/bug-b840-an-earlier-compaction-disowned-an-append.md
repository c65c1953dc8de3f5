# B840: after an upgrade, an append that had been compacted was called replaced

**Found by** a model that tested the release binary, before any release had the bug.

**How it showed.** The earlier release appended to a table, compacted it with `sql "FROM t" --into t --replace`, and confirmed the append's repeat. After the upgrade that repeat exited with 2:
"its table `t` was replaced; choose another --job-id". The rows were in the table, so to follow that advice doubled them. It showed in a short script, and in random histories across an upgrade.

**Cause.** A version of an earlier release has no [lineage](lineage.md), so one is read from the jobs that the catalog remembers. That walk stopped at the first job that keeps no rows. But a job that
has read its table continues it too. The test of the upgrade had no compaction.

**Fix.** The walk also passes a job that has its own table among its inputs.

**What is left,** by reading. A statement whose request the catalog has abridged no longer names its inputs, so its compaction still ends the walk. That takes 8 MiB of remembered requests.

**Cost.** None in format. Only commits that state an expectation use the walk, so the earlier release's log replays as before.

**Test.** `an_earlier_releases_append_outlasts_a_compaction_and_no_other_replacement` in `catalog/tests/races.rs`.
