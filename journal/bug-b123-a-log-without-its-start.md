# B123: an old version of a cleaned Delta log was read with rows missing

**Found by** a model that read `delta_kernel` for [another bug](bug-b125-litter-in-a-delta-log.md). Spark inserted one row in each of versions 1 to 4, and wrote a checkpoint at 4. We removed versions 0 and 1, as a clean-up by age does.
48ea14f5 then read 2 of the 3 rows of `t@v3`, and exited with 0. Spark refuses that version. The latest version was read rightly.

**Cause.** With no checkpoint at or before a version, the kernel replays whatever commits are left, and does not ask that they begin at 0. It then usually fails for lack of the table's metadata.
But Spark's `.crc` files supply that, and so do commits that state it again.

**Fix.** `Log::open` refuses a version that has neither a checkpoint nor commit 0. Every reader and writer goes through it. It costs no request.

**Test.** `a_version_whose_first_commits_were_cleaned_away_is_refused` in `cli/tests/binary/table_upkeep.rs`.
