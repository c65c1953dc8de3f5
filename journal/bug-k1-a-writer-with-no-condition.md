# K1: a writer with no condition can erase a commit

**Found by** a model that raced Spark against joins. [The checks](rivals.md) refuse a table that shows such a writer, and [file systems are safe](bug-b29-spark-rename-erases-commit.md).
What is left is S3, when the writer's first commit falls during a join, or any does against `--sole-writer`.

## No writer can prevent it

The rival lists the log, sees that version N is free, and later puts N with no condition. Its listing leaves no trace, and a commit that only changes metadata writes nothing before that put.

1. Take a history A with no rival. The join must commit some version N, the first free one, and exit with 0 at some time t.
2. In history B the rival lists just before the join's write, and its put arrives after t. Until t the store answers every request as in A. So the join does the same, and exits with 0.
3. The put then replaces N, unless the store refuses it. Readers take version N from that object alone.

Three ways out remain, and none serves.

- Make the store refuse. That takes a bucket policy, which is the owner's to set, and which the manual gives. Object Lock only keeps the older version behind the new one.
- Commit the same change again as N+1, or checkpoint N. That only moves the loss to the rival: a checkpoint hides its commit, and Iceberg's next metadata file lacks it. And a rival that listed after N meets N+1 in the same way.
- Refuse every table in S3, since A cannot be told from B.

`a_rivals_first_write_erases_no_commit` in `cli/tests/binary/rivals.rs` is expected to fail.

## Iceberg now reports it after an expiry

Any expired snapshot used to silence the report for good. A record now has its commit's sequence number. A table gives each number once, so the commit was erased if another snapshot has that number, or nobody has taken it.
The report thus lasts until the rival's own snapshot expires. It costs one read for each of the last 16 commits whose snapshot is gone.
The test is `an_erased_iceberg_commit_is_reported_though_other_snapshots_have_expired` in `cli/tests/binary/table_upkeep.rs`.

## Review

A model that reviewed it found the proof sound: a rival that has only listed leaves no trace, and its write has no condition. It also found that format version 1 had no report, [which is fixed](bug-b151-an-erased-commit-in-format-1.md).
