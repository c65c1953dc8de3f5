# B695: a partitioned result never ended on small disks, or while leaders changed

**Found by** an independent review by a model.

**How it showed.** With three of six disks nearly full, a join with `--partition-by` stayed `committing` for 240 s at a stall timeout of 15 s. So did one whose leader was restarted every 5 s, and its 18 MiB then took 630 MiB.

**Causes.** Only a holder could recut a segment, and nothing gave it another holder. Each retry had a new batch number, so its first steps were progress. And each leader had all recut and copied again, which no budget counted.

**Fix.**
- A file whose holders all refuse the work is copied to a worker with room (`jobs/rescues.rs`). That also serves the counting and striking of marks.
- A retry is held to the effort of its files' first batch.
- A worker remembers its answers to recuts, and a new leader lists the copies that exist (`past_recuts.rs`, `jobs/leftovers.rs`). See [the design](edits-take-turns.md).
- A job that gets no further under leader after leader fails, by [its mark](the-high-water-mark.md).

**Tests.** `simulator/tests/ending.rs`: `an_append_commits_though_both_holders_of_a_file_that_it_recuts_or_keeps_are_full` and `a_large_append_commits_though_no_leader_lasts_while_it_is_copied`.

**Cost.** No format changes. A worker keeps up to 1 MiB of answers. Locally the job with restarts commits after 21 s and four leaders; it takes 19 s with none.
