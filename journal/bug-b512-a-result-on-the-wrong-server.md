# B512 and B519: a new table's files went to another server than its catalog's

**Found by** a model that had not written the code, with the real binary against an imitated catalog and store, and again by an independent review by a model.

**How it showed.** Two servers have a bucket of one name, as a copy for tests has. The variables name one, and the catalog uses the other.
A join into a new table wrote to the first, committed through the catalog and exited with 0. No reader of that catalog could find the files.

**Cause.** A catalog commits files without looking for them, and nothing showed that our endpoint was its server.

**The first fix** looked for the table's metadata file, and before the commit of a staged table wrote a temporary object and sought it at the catalog's `s3.endpoint`. It left four faults:

- That request was signed with the worker's own keys, and went to any address that a catalog named, even over plain HTTP.
- A proxy that changes the signed host answers `SignatureDoesNotMatch`, which was taken for another server.
- A staged table whose catalog names no endpoint was committed first, and the job then exited with 3 (B519).
- With credentials that may not list, S3 denies the look for a missing file, and the job exited with 0.

**The fix** is [one proof](proving-a-catalogs-server.md), through our own endpoint only, before the join and again before the intent. No proof is now a refusal.

**Tests.** `two_servers.rs`: `no_kind_of_table_is_committed_through_another_server`, the three after it, and `the_right_server_is_accepted_by_any_address_and_no_other_is_contacted`.

**Cost.** It is in the design's entry.

## B513 to B518

These were faults of the credentials that a catalog hands out, a feature that was taken out again before any release, and went with it.
`runs/vended-credentials.patch.xz` has that feature with their fixes, tests and notes. It was cut from bad6e1b7, with B512's first fix built on it, and needs adapting to today's proof.
