# B790: an exact copy of the bucket passes for the catalog's server (open)

**Found by** the model that fixed [B512](bug-b512-a-result-on-the-wrong-server.md), while it listed what that fix cannot see.

**How it shows.** Your endpoint names a copy of the catalog's bucket, which has an existing table's current metadata file, and you may not create and drop a table in its namespace.
The job commits files that are only in the copy. It then misses the catalog's new metadata file, and exits with 3. The table is unreadable until the files are copied back.
So it is with any rights if the copy is on Amazon's own servers and has kept its times, and the catalog states no `s3.endpoint`.

**Cause.** Nothing that can be read tells the two servers apart, and [the probe](proving-a-catalogs-server.md) is forbidden or is not made.

**What was tried.** At first the probe needed a sign of doubt. It is now made for every endpoint but Amazon's, which left only these two cases.
A commit that only sets a property would need no further right, and would make the catalog write a file. It was not built: a job that then fails would have changed its table, and each job into Glue would spend two of its versions.

**Test.** `two_servers::nor_through_a_copy_if_the_catalog_forbids_a_probe`, which is expected to fail.
