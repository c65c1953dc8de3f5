# B668: nothing could be committed to an Iceberg folder after some changes of its partitioning

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** Spark added `hours(ts)` beside `days(ts)`, or dropped a partition field in format version 1. Every job then did its work, waited for its stall timeout, and exited with 3.

**Cause.** The `iceberg` crate checks the default spec again when it builds the next metadata, by stricter rules than Java's. That build was first tried after the intent, when a job can no longer fail.

**Fix.** The crate builds such a table with a spec of no fields, and the table's own specs are then written back. The whole file is also built once before the intent, so whatever else the crate refuses exits with 2. Writing back used to lose a spec that `--overwrite-schema` had just added to a table with a `void` field whose column is gone. That is mended too.

**Test.** `bindings::a_commit_to_a_folder_keeps_the_specs_that_only_icebergs_own_library_accepts`. No test reaches the refusal, since we know of nothing else that the crate refuses.

**Cost.** A folder's metadata is built twice for each commit.
