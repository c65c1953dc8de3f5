# B184: a gateway's 404 was taken for an absent object

**Found by** a model that tested clients and connectors. While a gateway in front of S3 had no route, a job into an Iceberg folder exited with 0 with a stale or missing version hint, and a repeat called its commit lost. A read could take an old version too.

**The cause.** The newest version of such a table is found by asking for files until one is absent, and any 404 counted. Delta's is found by a listing, which fails instead.

| Option | Verdict |
|---|---|
| Demand a header of the store's, such as `x-amz-request-id` | A look-alike need not send one, and would become unusable. |
| Compare the hint with the job's own version | It mends the hint, but neither repeats nor reads. |
| Always list the folder | It grows with the table's history. |
| **Believe a 404 that has a `<Code>`, and list otherwise** | Chosen (`storage/src/absence.rs`). |

**The cost.** An answer to a HEAD has no body, so a GET follows each one that finds nothing. That doubles the requests for absent files when an Iceberg folder is opened. File systems are asked no more than before.

**The tests.** `a_gateways_404_is_not_taken_for_a_missing_file_of_a_folder` failed before the fix. `a_store_whose_own_404_has_no_body_takes_an_iceberg_folder` guards the listing.
