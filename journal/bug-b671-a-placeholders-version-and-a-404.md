# B671: a placeholder refused nanoseconds, and a missing table was taken for an outage

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** After a failed job had left its empty table in Glue, a result with nanoseconds was refused. And a catalog that answers as OneLake does made a job into a new table wait for its stall timeout.

**Cause.** The placeholder kept its format version. A 404 counted as the catalog's only if its error had a `type`, and OneLake's has the name in `code` (duckdb-iceberg 965 and 1009).

**Fix.** The commit raises a placeholder's version to what the result needs. A 404 also counts if its `code` is text. A gateway's, which has a number there, still does not.

**Test.** The cases `the_empty_table_of_a_failed_job_does_not_keep_nanoseconds_out` and `a_table_is_missing_if_its_catalog_says_so_with_no_type`. Our stand-in cannot store version 3, so the first sees only the request for it.

**Cost.** None. No version can be lowered, so a placeholder of version 3 still gives the next job's table that version.
