# B129: a statement's receipt depended on its plan

**Found by** a model that tested upgrades.

**How it showed.** A committed `sql --job-id` into Delta or Iceberg was repeated with less `--memory`, or after an upgrade, where no catalog knew it. It exited with 2 for "other arguments" and advised a new id, which would append twice.

**Cause.** The receipt hashed the inputs as the plan reads them: the last join's sides, and then each other read. A lookup that becomes a stage changes that list.

**Fix.** The request names the statement's tables in the order of its text, and the receipt hashes their digests in that order (`storage/src/output/fingerprint.rs`). Sorted digests were rejected, since two `--table`s that have swapped places would pass.

A stored receipt has only the hash, and its plan is lost. So a mismatch tries 500,000 lists of reads that cover every table, the shortest first. That reaches 16 reads of two tables, 11 of three, and 7 of five.
A longer old plan matches only if it is planned alike today. An old receipt cannot tell swapped tables apart.

**Cost.** One stored field, and up to 500,000 hashes when a receipt does not match at once. 48ea14f5 refuses to repeat a statement that this release has committed.

**Tests.** `a_statement_is_repeated_under_another_plan_but_not_with_its_tables_swapped`, in `cli/tests/binary/earlier_runs.rs`, and the unit test of old receipts.

## A bug that the fix caused

A statement of one table that reused another job's id hung until its stall timeout. With one table, every fourth old plan is one read longer, so the search hashed lists of up to 125,000 reads.
It now stops at about 1,000. The model that fixed SQL saw it in `a_job_id_stands_for_its_statement_whatever_the_plan`.
