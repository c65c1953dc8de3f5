# B38: a join read another command's listing

**Found by** a model that tested tables in stores, and by one that recorded clients' requests.
A retry with the same `--job-id` exited with 0 and 1,000 rows of 2,000.

**Cause.** The client attached a URL as the table `FOLDER#JOB`, pruned by its filter, and allowed that attach to replace. The leader
looked the name up at submission. A dead client's listing runs on, so it could replace the retry's. Lists had the same flaw as `JOB#left`, and a dry run dropped the table.

**Fix.** Every listing has a random name, and the request [names its version](input-versions.md). The leader no longer derives any name from the job's.

Random names would leave one table behind for each killed command. So the leader drops a listing's table one stall timeout and a minute after the last
listing for the same job has ended (`leader/src/tables/temporary.rs`). That also removes what Ctrl-C left behind during a statement's listing.
A table that a running job reads is kept, since a statement with no cluster may use its tables again after its job.
A client that was only paused finds its version gone, and lists again.

**Cost.** No request is added. It was not timed.

**Tests.** `no_other_command_of_a_job_id_replaces_or_drops_its_listing` and `a_paused_command_whose_listing_was_dropped_lists_again`, in
`cli/tests/binary/input_versions.rs`, fail on 48ea14f5. The first fails there already on the shared name. `leader/tests/scripted/temporary_tables.rs` has the dropping.
